//! How much an unfinished job keeps in the store.

use skysort_core::scheduler::PassProgress;

use crate::human;

/// S3 Standard's list price in us-east-1.
const DOLLARS_PER_GB_MONTH: f64 = 0.023;

/// The size of a job's intermediates and parts.
pub struct Holding {
    pub bytes: u64,
    is_counted: bool,
}

impl Holding {
    /// The bytes that were `counted`, or else all that the `passes` can have left.
    pub fn new(counted: Option<u64>, passes: &[PassProgress]) -> Self {
        // What a pass has read is deleted once it is done, so at most two copies are stored.
        let copies = 2 * passes.first().map_or(0, |pass| pass.done_bytes);
        let written: u64 = passes.iter().map(|pass| pass.done_bytes).sum();
        Self {
            bytes: counted.unwrap_or(written.min(copies)),
            is_counted: counted.is_some(),
        }
    }

    /// Its size, and its price if it is `on_s3`.
    pub fn words(&self, on_s3: bool) -> String {
        let bound = if self.is_counted { "" } else { "up to about " };
        let size = format!("{bound}{}", human::bytes(self.bytes));
        let dollars = self.bytes as f64 / 1e9 * DOLLARS_PER_GB_MONTH;
        match on_s3 {
            true => format!("{size} of storage, at {} a month", human::dollars(dollars)),
            false => format!("{size} of disk"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_is_too_large_to_list_is_judged_by_its_progress() {
        let words = |done_tb: [u64; 3]| {
            let passes = done_tb.map(|tb| PassProgress {
                done_bytes: tb * 1_000_000_000_000,
                ..PassProgress::default()
            });
            Holding::new(None, &passes).words(true)
        };
        assert!(words([3, 1, 0]).starts_with("up to about 4 TB"));
        assert!(words([10, 10, 5]).contains("20 TB of storage, at $460"));
    }
}
