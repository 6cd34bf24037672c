//! Telling bytes that are damaged in the store from bytes that were damaged on the way.

use super::{READS_OF_DAMAGE, StoreError};

/// Misreads differ from each other, so a reading that has come this often is what is stored.
const SAME_READINGS: usize = READS_OF_DAMAGE as usize / 2;
/// A path that damages every second read gets this far for one read in a trillion.
const MOST_READINGS: usize = 4 * READS_OF_DAMAGE as usize;

/// The readings of some bytes that have failed their check, each by a checksum of its own.
pub struct Rereads<T>(Vec<T>);

impl<T: PartialEq> Rereads<T> {
    /// Before the first reading.
    pub fn none() -> Self {
        Self(Vec::new())
    }

    /// Whether `reading` has come before.
    pub fn has(&self, reading: &T) -> bool {
        self.0.contains(reading)
    }

    /// Notes a `wrong` reading, and says whether another one could be right.
    pub fn may_mend(&mut self, wrong: T) -> bool {
        let same = 1 + self.times(&wrong);
        self.0.push(wrong);
        let reads = self.0.len();
        reads < READS_OF_DAMAGE as usize || (same < SAME_READINGS && reads < MOST_READINGS)
    }

    /// The same, for a caller that loses little by taking sound bytes for damaged. Two readings that
    /// agree are then enough.
    pub fn may_mend_soon(&mut self, wrong: T) -> bool {
        !self.has(&wrong) && self.may_mend(wrong)
    }

    /// Whether four in five of the readings are alike. Fewer can be by chance, if the bytes are few.
    pub fn mostly_agree(&self) -> bool {
        self.0
            .iter()
            .any(|it| 5 * self.times(it) >= 4 * self.0.len())
    }

    /// How often `reading` has come.
    pub fn times(&self, reading: &T) -> usize {
        self.0.iter().filter(|it| *it == reading).count()
    }

    /// What is wrong with the object at `url`, once no reading can mend it. That is `damage` only if
    /// they agree, and otherwise the way to it, which may get better.
    pub fn blame(&self, url: &str, damage: StoreError) -> StoreError {
        self.check_agreement(url).err().unwrap_or(damage)
    }

    /// Fails unless enough readings agree to show what is stored at `url`.
    pub fn check_agreement(&self, url: &str) -> Result<(), StoreError> {
        (self.0.iter().any(|it| self.times(it) >= SAME_READINGS))
            .then_some(())
            .ok_or_else(|| {
                StoreError::Unavailable(format!("{url} differs from one read to the next"))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_readings_that_agree_show_damage_in_the_store() {
        let reads = |reading: fn(usize) -> usize| {
            let mut rereads = Rereads::none();
            (1..).find(|&read| !rereads.may_mend(reading(read)))
        };
        assert_eq!(reads(|_| 7), Some(10));
        assert_eq!(reads(|read| read), Some(40));
    }
}
