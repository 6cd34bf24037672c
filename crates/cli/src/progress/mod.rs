//! Live progress on standard error: a bar for each pass on a terminal, and a plain line now and
//! then elsewhere.

mod pace;

use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressStyle};
use skysort_engine::job::Limit;
use skysort_engine::plan::PassProgress;
use skysort_engine::{Check, Error, Event, Location, Progress};

use self::pace::Pace;
use crate::events;
use crate::holding::Holding;
use crate::{figures, human, log};

/// Plain lines come at least this far apart.
const LINE_GAP_S: f64 = 5.0;

/// The bars on standard error. Whatever else is written there while they show goes through this.
pub static TERMINAL: LazyLock<MultiProgress> = LazyLock::new(|| match events::are_on() {
    true => MultiProgress::with_draw_target(ProgressDrawTarget::hidden()),
    false => MultiProgress::new(),
});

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
    /// What `verify` is reading.
    check: Option<Check>,
    pace: Pace,
    /// One for each pass, and a last one that is only a line of totals.
    bars: Vec<ProgressBar>,
    next_line_s: f64,
    leftovers: Option<Error>,
    is_deployment_assumed: bool,
    /// As the last event had them.
    passes: Vec<PassProgress>,
}

impl Display {
    /// A display for `work` on `output`.
    pub fn new(work: Work, output: &Location) -> Self {
        Self(Arc::new(Mutex::new(Screen {
            work,
            on_s3: output.is_s3(),
            check: None,
            pace: Pace::default(),
            bars: Vec::new(),
            next_line_s: LINE_GAP_S,
            leftovers: None,
            is_deployment_assumed: false,
            passes: Vec::new(),
        })))
    }

    /// Takes in one event.
    pub fn show(&self, event: Event) {
        let mut screen = self.screen();
        match event {
            Event::Notice(notice) => note(&notice),
            Event::Assumed { cause, platform } => {
                screen.is_deployment_assumed = true;
                note(&format!(
                    "{cause}. So this plan assumes what `skysort deploy` makes by default, {} of \
                     memory and {}, and a quota of {}",
                    skysort_engine::units::memory(platform.memory_bytes),
                    human::count(platform.scratch_buckets, "scratch bucket"),
                    human::count(platform.concurrency, "worker"),
                ));
            }
            Event::OtherDriver => note(
                "another driver is at work on this job. This one shows its progress, and takes \
                 over if it stops",
            ),
            Event::Log(lines) => log::append(&lines),
            Event::Leftovers(error) => screen.leftovers = Some(error),
            Event::Holds(counted) => note(&format!(
                "until it is finished or cancelled, the job holds {}",
                Holding::new(counted, &screen.passes, screen.on_s3).words()
            )),
            Event::Planned {
                form,
                plan,
                forecast,
                bill,
                shares,
                keys,
            } => {
                let price = figures::Bill::new(&bill, screen.on_s3).price_clause();
                let time = human::seconds(forecast.seconds);
                let (results, plan) = (
                    figures::earlier_results(&plan),
                    figures::plan_headline(&plan),
                );
                TERMINAL.suspend(|| {
                    for share in human::shares(&shares) {
                        eprintln!("Input: {share}");
                    }
                    for (label, text) in figures::reading(&form, &keys) {
                        eprintln!("{label}: {text}");
                    }
                    results.for_each(|line| eprintln!("Input: {line}"));
                    eprintln!("Plan: {plan}, in about {time}{price}.");
                });
                screen.pace.forecast_s = Some(forecast.seconds);
            }
            Event::Progress(progress) => screen.update(&progress),
        }
    }

    /// Whether a job has been started or taken up.
    pub fn saw_plan(&self) -> bool {
        self.screen().pace.forecast_s.is_some()
    }

    /// Whether a preview has assumed the default deployment.
    pub fn saw_assumption(&self) -> bool {
        self.screen().is_deployment_assumed
    }

    /// What kept an ended job's intermediates from being deleted, if anything did.
    pub fn leftovers(&self) -> Option<Error> {
        self.screen().leftovers.clone()
    }

    /// Waits for `work`, and then takes the bars off the terminal.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let result = work.await;
        self.screen().clear();
        result
    }

    fn screen(&self) -> MutexGuard<'_, Screen> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Tells the user something that they should know.
pub fn note(text: &str) {
    tracing::info!("{text}");
    TERMINAL.suspend(|| eprintln!("Note: {}", human::printable(text)));
}

impl Screen {
    fn update(&mut self, progress: &Progress) {
        if self.check != progress.phase {
            self.check = progress.phase;
            self.pace = Pace::default();
        }
        self.pace.note(progress);
        self.passes.clone_from(&progress.passes);
        if !TERMINAL.is_hidden() {
            return self.draw(progress);
        }
        let line = (progress.seconds >= self.next_line_s).then(|| {
            self.next_line_s = progress.seconds + LINE_GAP_S.max(progress.seconds / 20.0);
            self.line(progress)
        });
        if events::are_on() {
            self.send(progress, line.as_deref());
        } else if let Some(line) = line {
            eprintln!("{line}");
        }
    }

    fn send(&self, progress: &Progress, line: Option<&str>) {
        let pass = |(number, pass): (usize, &PassProgress)| events::Pass {
            name: self.name(number),
            done: share_done([pass]),
        };
        let event = events::Event::Progress(events::Progress {
            done: share_done(&progress.passes),
            passes: progress.passes.iter().enumerate().map(pass).collect(),
            workers: progress.running,
            seconds: progress.seconds,
            seconds_left: self.pace.left_s(progress),
            dollars: if self.on_s3 {
                progress.bill.dollars()
            } else {
                0.0
            },
            limit: progress.limit,
            waits_for: &progress.waits_for,
            line,
        });
        event.send();
    }

    fn line(&self, progress: &Progress) -> String {
        let passes = progress.passes.iter().enumerate().map(|(number, pass)| {
            let share = human::percent(pass.done_bytes, pass.total_bytes);
            match self
                .pace
                .rate(number)
                .filter(|_| pass.done_bytes < pass.total_bytes)
            {
                Some(rate) => format!("{} {share} at {rate}", self.name(number)),
                None => format!("{} {share}", self.name(number)),
            }
        });
        let passes: Vec<_> = passes.collect();
        format!("{} | {}", passes.join(", "), self.totals(progress))
    }

    fn draw(&mut self, progress: &Progress) {
        if self.bars.len() != progress.passes.len() + 1 {
            self.clear();
            let bar = |template| {
                let style = ProgressStyle::with_template(template).expect("the template is valid");
                TERMINAL.add(ProgressBar::no_length().with_style(style.progress_chars("━╸─")))
            };
            let pass_bar = |_| bar("{prefix:13} {bar:24.cyan/dim} {wide_msg}");
            self.bars = progress.passes.iter().map(pass_bar).collect();
            self.bars.push(bar("{wide_msg}"));
        }
        for (number, (pass, bar)) in progress.passes.iter().zip(&self.bars).enumerate() {
            let share = human::percent(pass.done_bytes, pass.total_bytes);
            let mut words = vec![format!("{share:>4}")];
            words.extend(self.pace.rate(number));
            words.extend((pass.running > 0).then(|| human::count(pass.running, "worker")));
            bar.set_prefix(self.name(number));
            bar.set_length(pass.total_bytes);
            bar.set_position(pass.done_bytes);
            bar.set_message(words.join("  "));
        }
        self.bars[progress.passes.len()].set_message(self.totals(progress));
    }

    fn clear(&mut self) {
        self.bars.drain(..).for_each(|bar| bar.finish_and_clear());
    }

    fn name(&self, pass: usize) -> String {
        match (self.work, self.check) {
            (Work::Sort, _) => figures::pass_name(pass),
            (Work::Generate, _) => "generate".to_owned(),
            (Work::Verify, Some(Check::Input)) => "verify input".to_owned(),
            (Work::Verify, _) => "verify result".to_owned(),
        }
    }

    fn totals(&self, progress: &Progress) -> String {
        let mut words = vec![
            human::seconds(progress.seconds.floor()),
            human::count(progress.running, "worker"),
        ];
        if let Some(left_s) = self.pace.left_s(progress) {
            words.push(format!("about {} left", human::seconds(left_s.ceil())));
        }
        if self.on_s3 {
            words.push(format!(
                "{} so far",
                human::dollars(progress.bill.dollars())
            ));
        }
        match progress.limit {
            _ if !progress.waits_for.is_empty() => words.push(waiting(&progress.waits_for)),
            Some(Limit::Store) => words.push("the store is the limit".to_owned()),
            Some(Limit::Quota) => words.push("the Lambda quota is the limit".to_owned()),
            None => {}
        }
        words.join(", ")
    }
}

/// How much of the work of `passes` is done, from 0 to 1.
fn share_done<'a>(passes: impl IntoIterator<Item = &'a PassProgress>) -> f64 {
    let add = |(done, total), it: &PassProgress| (done + it.done_bytes, total + it.total_bytes);
    let (done, total) = passes.into_iter().fold((0, 0), add);
    (done as f64 / total.max(1) as f64).min(1.0)
}

/// Whom a job waits for: the first of the jobs `ahead`, and how many more.
fn waiting(ahead: &[String]) -> String {
    let first = human::printable(&ahead[0]);
    match ahead.len() - 1 {
        0 => format!("waiting for the job at {first}"),
        more => format!("waiting for the job at {first} and {more} more"),
    }
}

#[cfg(test)]
mod tests {
    use skysort_engine::plan::PassProgress;

    use super::*;

    /// The plain line after each of these `moments` of work on 1,000 bytes.
    fn lines<const N: usize>(work: Work, moments: [(u64, Progress); N]) -> [String; N] {
        let display = Display::new(work, &"out".parse().unwrap());
        let mut screen = display.screen();
        let mut seconds = 0.0;
        moments.map(|(done_bytes, progress)| {
            seconds += 1.0;
            let pass = PassProgress {
                done_bytes,
                total_bytes: 1000,
                running: 1,
            };
            let progress = Progress {
                passes: vec![pass],
                seconds,
                ..progress
            };
            screen.update(&progress);
            screen.line(&progress)
        })
    }

    #[test]
    fn verify_says_what_it_reads_and_starts_its_pace_afresh() {
        let reading = |check| Progress {
            phase: Some(check),
            ..Progress::default()
        };
        let [_, result, input, later] = lines(
            Work::Verify,
            [
                (0, reading(Check::Result)),
                (960, reading(Check::Result)),
                (0, reading(Check::Input)),
                (100, reading(Check::Input)),
            ],
        );
        assert!(
            result.starts_with("verify result 96% at 960 B/s"),
            "{result}"
        );
        assert!(input.starts_with("verify input 0% |"), "{input}");
        assert!(later.starts_with("verify input 10% at 100 B/s"), "{later}");
    }

    #[test]
    fn a_busy_store_is_named_as_the_limit() {
        let limited = Progress {
            limit: Some(Limit::Store),
            ..Progress::default()
        };
        let [free, limited] = lines(Work::Sort, [(0, Progress::default()), (0, limited)]);
        assert!(!free.contains("limit") && limited.ends_with("the store is the limit"));
    }
}
