//! How much an unfinished job keeps in the store.

use skysort_engine::cost::STORED_GB_MONTH;
use skysort_engine::plan::PassProgress;

use crate::human;

/// The size of a job's intermediates and parts.
pub struct Holding {
    pub bytes: u64,
    is_counted: bool,
    on_s3: bool,
}

impl Holding {
    /// The bytes that were `counted`, or else all that the `passes` can have left.
    pub fn new(counted: Option<u64>, passes: &[PassProgress], on_s3: bool) -> Self {
        // S3 keeps all that is written until the job ends. A disk holds two copies at most.
        let copies = 2 * passes.first().map_or(0, |pass| pass.done_bytes);
        let written: u64 = passes.iter().map(|pass| pass.done_bytes).sum();
        Self {
            bytes: counted.unwrap_or(if on_s3 { written } else { written.min(copies) }),
            is_counted: counted.is_some(),
            on_s3,
        }
    }

    /// Its size, and its price if it is in S3.
    pub fn words(&self) -> String {
        let bound = if self.is_counted { "" } else { "up to about " };
        let size = format!("{bound}{}", human::bytes(self.bytes));
        let dollars = self.bytes as f64 / 1e9 * STORED_GB_MONTH;
        match self.on_s3 {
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
        let words = |done_tb: [u64; 3], on_s3| {
            let passes = done_tb.map(|tb| PassProgress {
                done_bytes: tb * 1_000_000_000_000,
                ..PassProgress::default()
            });
            Holding::new(None, &passes, on_s3).words()
        };
        assert!(words([3, 1, 0], true).starts_with("up to about 4 TB"));
        assert!(words([10, 10, 5], true).contains("25 TB of storage, at $575"));
        assert!(words([10, 10, 5], false).contains("20 TB of disk"));
    }
}
