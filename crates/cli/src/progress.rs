//! Live progress on standard error: a bar for each pass on a terminal, and a plain line now and then elsewhere.

use std::sync::{Arc, LazyLock, Mutex, PoisonError};

use anstream::eprintln;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use skysort_engine::{Event, Location, Progress};

use crate::{figures, human};

/// Plain lines come at least this far apart.
const LINE_GAP_S: f64 = 5.0;
/// Until this share of the work is done, the forecast says more about the time left than the pace so far does.
const TELLING_SHARE: f64 = 0.2;

/// The bars on standard error. Whatever else is written there while they show goes through this.
pub static TERMINAL: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// Shows what the engine reports.
#[derive(Clone)]
pub struct Display(Arc<Mutex<Screen>>);

/// The kinds of work that have progress to show.
#[derive(Clone, Copy)]
pub enum Work {
    Sort,
    Generate,
    Verify,
}

struct Screen {
    work: Work,
    on_s3: bool,
    pace: Pace,
    /// One for each pass, and a last one that is only a line of totals.
    bars: Vec<ProgressBar>,
    next_line_s: f64,
}

impl Display {
    /// A display for `work` on `output`.
    pub fn new(work: Work, output: &Location) -> Self {
        let screen = Screen {
            work,
            on_s3: output.is_s3(),
            pace: Pace::default(),
            bars: Vec::new(),
            next_line_s: LINE_GAP_S,
        };
        Self(Arc::new(Mutex::new(screen)))
    }

    /// Takes in one event.
    pub fn show(&self, event: Event) {
        let mut screen = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match event {
            Event::Notice(notice) => {
                TERMINAL.suspend(|| eprintln!("Note: {}", human::printable(&notice)))
            }
            Event::Planned { plan, forecast } => {
                let price = figures::Bill::new(&forecast.usage, screen.on_s3).price_clause();
                let (plan, time) = (
                    figures::plan_headline(&plan),
                    human::seconds(forecast.seconds),
                );
                TERMINAL.suspend(|| eprintln!("Plan: {plan}, in about {time}{price}."));
                screen.pace.forecast_s = Some(forecast.seconds);
            }
            Event::Progress(progress) => screen.update(&progress),
        }
    }

    /// Whether a job has been started or taken up.
    pub fn saw_plan(&self) -> bool {
        let screen = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        screen.pace.forecast_s.is_some()
    }

    /// Waits for `work`, and then takes the bars off the terminal.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let result = work.await;
        let mut screen = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        screen.bars.drain(..).for_each(|bar| bar.finish_and_clear());
        result
    }
}

impl Screen {
    fn update(&mut self, progress: &Progress) {
        self.pace.note(progress);
        if !TERMINAL.is_hidden() {
            self.draw(progress);
        } else if progress.seconds >= self.next_line_s {
            self.next_line_s = progress.seconds + LINE_GAP_S.max(progress.seconds / 20.0);
            let passes = progress.passes.iter().enumerate().map(|(number, pass)| {
                let rate = self.pace.passes[number]
                    .rate()
                    .filter(|_| pass.done_bytes < pass.total_bytes);
                let rate = rate.map(|rate| format!(" at {rate}")).unwrap_or_default();
                format!(
                    "{} {}{rate}",
                    self.name(number),
                    human::percent(pass.done_bytes, pass.total_bytes)
                )
            });
            eprintln!(
                "{} | {}",
                passes.collect::<Vec<_>>().join(", "),
                self.totals(progress)
            );
        }
    }

    fn draw(&mut self, progress: &Progress) {
        if self.bars.len() != progress.passes.len() + 1 {
            let bar = |template| {
                let style = ProgressStyle::with_template(template).expect("the template is valid");
                TERMINAL.add(ProgressBar::no_length().with_style(style.progress_chars("━╸─")))
            };
            let passes = progress
                .passes
                .iter()
                .map(|_| bar("{prefix:12} {bar:24.cyan/dim} {wide_msg}"));
            self.bars = passes.collect();
            self.bars.push(bar("{wide_msg}"));
        }
        for (number, (pass, bar)) in progress.passes.iter().zip(&self.bars).enumerate() {
            let mut words = vec![format!(
                "{:>4}",
                human::percent(pass.done_bytes, pass.total_bytes)
            )];
            words.extend(self.pace.passes[number].rate());
            words.extend((pass.running > 0).then(|| human::count(pass.running, "worker")));
            bar.set_prefix(self.name(number));
            bar.set_length(pass.total_bytes);
            bar.set_position(pass.done_bytes);
            bar.set_message(words.join("  "));
        }
        self.bars[progress.passes.len()].set_message(self.totals(progress));
    }

    fn name(&self, pass: usize) -> String {
        match self.work {
            Work::Sort => figures::pass_name(pass),
            Work::Generate => "generate".to_owned(),
            Work::Verify => "verify".to_owned(),
        }
    }

    fn totals(&self, progress: &Progress) -> String {
        let mut words = vec![
            human::seconds(progress.seconds.floor()),
            human::count(progress.running, "worker"),
        ];
        words.extend(
            self.pace
                .left_s(progress)
                .map(|left_s| format!("about {} left", human::seconds(left_s.ceil()))),
        );
        words.extend(
            self.on_s3
                .then(|| format!("{} so far", human::dollars(progress.usage.dollars()))),
        );
        words.join(", ")
    }
}

/// How fast the work has gone since this command began.
#[derive(Default)]
struct Pace {
    forecast_s: Option<f64>,
    all: Stretch,
    passes: Vec<Stretch>,
}

/// The seconds and the bytes done when some work was first seen running, and when it was last seen to advance.
/// Workers report seldom, so a pace that was taken up to the present would sag between reports.
#[derive(Clone, Copy, Default)]
struct Stretch(Option<[(f64, u64); 2]>);

impl Pace {
    fn note(
        &mut self,
        Progress {
            passes, seconds, ..
        }: &Progress,
    ) {
        self.all.note(
            *seconds,
            passes.iter().map(|pass| pass.done_bytes).sum(),
            true,
        );
        self.passes.resize(passes.len(), Stretch::default());
        for (stretch, pass) in self.passes.iter_mut().zip(passes) {
            stretch.note(*seconds, pass.done_bytes, pass.running > 0);
        }
    }

    /// `None` if there is nothing to go by, or the work is overdue.
    fn left_s(&self, progress: &Progress) -> Option<f64> {
        let total_bytes = progress
            .passes
            .iter()
            .map(|pass| pass.total_bytes)
            .sum::<u64>() as f64;
        let [(start_s, before_bytes), _] = self.all.0?;
        let share = 1.0 - before_bytes as f64 / total_bytes;
        let foreseen_s = self
            .forecast_s
            .map(|seconds| seconds * share - progress.seconds);
        let (seconds, bytes) = self.all.advance()?;
        let seen = bytes as f64 / total_bytes / share;
        let left_s = match foreseen_s {
            Some(foreseen_s) if seen < TELLING_SHARE && foreseen_s > 0.0 => foreseen_s,
            _ => start_s + seconds / seen - progress.seconds,
        };
        (left_s > 0.0 && left_s.is_finite()).then_some(left_s)
    }
}

impl Stretch {
    fn note(&mut self, seconds: f64, done_bytes: u64, running: bool) {
        match &mut self.0 {
            None if running => self.0 = Some([(seconds, done_bytes); 2]),
            // `verify` starts from nothing again when it turns from the result to the input.
            Some([_, last]) if last.1 > 0 && done_bytes == 0 => self.0 = Some([(seconds, 0); 2]),
            Some([_, last]) if last.1 != done_bytes => *last = (seconds, done_bytes),
            _ => {}
        }
    }

    fn advance(&self) -> Option<(f64, u64)> {
        self.0
            .map(|[first, last]| (last.0 - first.0, last.1.saturating_sub(first.1)))
    }

    fn rate(&self) -> Option<String> {
        self.advance()
            .filter(|(_, bytes)| *bytes > 0)
            .map(|(seconds, bytes)| human::rate(bytes, seconds))
    }
}

#[cfg(test)]
mod tests {
    use skysort_core::scheduler::PassProgress;

    use super::*;

    /// The time left after each of these moments of a job of 1,000 bytes.
    fn left_s(forecast_s: Option<f64>, moments: &[(f64, u64)]) -> Vec<Option<f64>> {
        let mut pace = Pace {
            forecast_s,
            ..Pace::default()
        };
        let at = |&(seconds, done_bytes)| {
            let passes = vec![PassProgress {
                done_bytes,
                total_bytes: 1000,
                running: 1,
            }];
            let progress = Progress {
                passes,
                running: 1,
                seconds,
                usage: Default::default(),
            };
            pace.note(&progress);
            pace.left_s(&progress).map(f64::round)
        };
        moments.iter().map(at).collect()
    }

    #[test]
    fn the_forecast_gives_way_to_the_pace() {
        let left = left_s(
            Some(100.0),
            &[
                (0.0, 0),
                (30.0, 10),
                (100.0, 500),
                (120.0, 500),
                (250.0, 500),
            ],
        );
        assert_eq!(
            left,
            [Some(100.0), Some(70.0), Some(100.0), Some(80.0), None]
        );
    }

    #[test]
    fn work_from_before_a_resume_is_not_taken_for_speed() {
        assert_eq!(
            left_s(Some(100.0), &[(0.0, 800), (30.0, 900)]),
            [Some(20.0), Some(30.0)]
        );
    }

    #[test]
    fn nothing_is_promised_without_a_forecast_or_an_advance() {
        assert_eq!(
            left_s(None, &[(0.0, 0), (5.0, 0), (10.0, 100)]),
            [None, None, Some(90.0)]
        );
    }
}
