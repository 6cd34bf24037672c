//! How fast the work has gone since this command began, and how long it still needs.

use skysort_engine::Progress;

/// Until this share of the work is done, the forecast says more about the time left than the pace
/// so far does.
const TELLING_SHARE: f64 = 0.2;

#[derive(Default)]
pub struct Pace {
    /// What the whole job was expected to take.
    pub forecast_s: Option<f64>,
    all: Stretch,
    passes: Vec<Stretch>,
}

/// The point at which some work was first seen running, and that at which it last advanced. Workers
/// report seldom, so a pace that was taken up to the present would sag between reports.
#[derive(Clone, Copy, Default)]
struct Stretch(Option<[Point; 2]>);

#[derive(Clone, Copy)]
struct Point {
    seconds: f64,
    done_bytes: u64,
}

impl Pace {
    pub fn note(&mut self, progress: &Progress) {
        let point = |done_bytes| Point {
            seconds: progress.seconds,
            done_bytes,
        };
        let done_bytes = progress.passes.iter().map(|pass| pass.done_bytes).sum();
        self.all.note(point(done_bytes), true);
        self.passes
            .resize(progress.passes.len(), Stretch::default());
        for (stretch, pass) in self.passes.iter_mut().zip(&progress.passes) {
            stretch.note(point(pass.done_bytes), pass.running > 0);
        }
    }

    /// The speed of a pass, once it has advanced.
    pub fn rate(&self, pass: usize) -> Option<String> {
        let (seconds, bytes) = self.passes.get(pass)?.advance()?;
        (bytes > 0).then(|| crate::human::rate(bytes, seconds))
    }

    /// `None` if there is nothing to go by, the work is overdue, or other jobs leave it no worker.
    pub fn left_s(&self, progress: &Progress) -> Option<f64> {
        if progress.running == 0 && !progress.waits_for.is_empty() {
            return None;
        }
        let total_bytes: u64 = progress.passes.iter().map(|pass| pass.total_bytes).sum();
        let [first, _] = self.all.0?;
        // Of the job, what this command has to do; and of that, what it has done.
        let own_share = 1.0 - first.done_bytes as f64 / total_bytes as f64;
        let (seconds, bytes) = self.all.advance()?;
        let done_share = bytes as f64 / total_bytes as f64 / own_share;
        let foreseen_s = self
            .forecast_s
            .map(|whole_s| whole_s * own_share - progress.seconds);
        let left_s = match foreseen_s {
            Some(foreseen_s) if done_share < TELLING_SHARE && foreseen_s > 0.0 => foreseen_s,
            _ => first.seconds + seconds / done_share - progress.seconds,
        };
        (left_s > 0.0 && left_s.is_finite()).then_some(left_s)
    }
}

impl Stretch {
    fn note(&mut self, now: Point, running: bool) {
        match &mut self.0 {
            None if running => self.0 = Some([now; 2]),
            Some([_, last]) if last.done_bytes != now.done_bytes => *last = now,
            _ => {}
        }
    }

    /// The seconds and the bytes between the two points.
    fn advance(&self) -> Option<(f64, u64)> {
        let [first, last] = self.0?;
        let bytes = last.done_bytes.saturating_sub(first.done_bytes);
        Some((last.seconds - first.seconds, bytes))
    }
}

#[cfg(test)]
mod tests {
    use skysort_engine::plan::PassProgress;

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
                ..Progress::default()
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
