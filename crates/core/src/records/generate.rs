//! Test data. Every record is a pure function of the seed and its number, so any worker can make
//! any stretch.

mod clicks;

use std::io::Write;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Layout;

/// How generated keys are distributed. The rest of a record is random, except for `Clickstream`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Keys {
    /// Random bytes.
    Uniform,
    /// A million keys, the nth as common as 1/n.
    Zipf,
    /// One key in 30% of the records, random keys in the others.
    Hot,
    /// One key in all the records.
    Equal,
    /// 10,000 distinct keys.
    Few,
    /// Ascending keys.
    Sorted,
    /// Descending keys.
    Reversed,
    /// Compressible text: a visitor as the key, then time, a random id, event, page, referrer and
    /// device.
    Clickstream,
}

impl Keys {
    /// Every distribution, by the name that [`FromStr`] accepts.
    pub const ALL: [(&str, Self); 8] = [
        ("uniform", Self::Uniform),
        ("zipf", Self::Zipf),
        ("hot", Self::Hot),
        ("equal", Self::Equal),
        ("few", Self::Few),
        ("sorted", Self::Sorted),
        ("reversed", Self::Reversed),
        ("clickstream", Self::Clickstream),
    ];
}

impl FromStr for Keys {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::ALL
            .iter()
            .find(|(name, _)| *name == text)
            .map(|(_, keys)| *keys);
        found.ok_or_else(|| {
            format!(
                "expected one of {}",
                Self::ALL.map(|(name, _)| name).join(", ")
            )
        })
    }
}

/// A data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generator {
    /// The distribution of its keys.
    pub keys: Keys,
    /// What makes it differ from others of the same kind.
    pub seed: u64,
    /// How many records it has.
    pub records: u64,
}

impl Generator {
    /// The columns of a table of clicks. [`Keys`] says how the first is distributed.
    pub const CLICK_COLUMNS: [&str; 8] = clicks::COLUMNS;

    /// Fills `out` with records, from number `first` on.
    pub fn fill(&self, layout: &Layout, first: u64, out: &mut [u8]) {
        let seed = SplitMix(self.seed).next();
        for (record, number) in out.chunks_exact_mut(layout.record_size()).zip(first..) {
            let mut random = self.random(number);
            if self.keys == Keys::Clickstream {
                click(layout, number, &mut random, record);
                continue;
            }
            random.fill(record);
            let key = layout.key_mut(record);
            let mut nth_key = |n: u64| SplitMix(SplitMix(!seed ^ n).next()).fill(key);
            match self.keys {
                Keys::Zipf => nth_key(random.zipf(1_000_000)),
                Keys::Hot if random.below(10) < 3 => nth_key(0),
                Keys::Equal => nth_key(0),
                Keys::Few => nth_key(random.below(10_000)),
                Keys::Sorted => self.ascending(number, key),
                Keys::Reversed => self.ascending(self.records - 1 - number, key),
                Keys::Uniform | Keys::Hot | Keys::Clickstream => {}
            }
        }
    }

    /// The source of all that is random in record `number`.
    fn random(&self, number: u64) -> SplitMix {
        let seed = SplitMix(self.seed).next();
        SplitMix(SplitMix(seed.wrapping_add(number)).next())
    }

    fn ascending(&self, number: u64, key: &mut [u8]) {
        let spread = (u64::MAX / self.records * number).to_be_bytes();
        let len = key.len().min(spread.len());
        key[..len].copy_from_slice(&spread[..len]);
    }
}

fn click(layout: &Layout, number: u64, random: &mut SplitMix, record: &mut [u8]) {
    const EVENTS: [&str; 6] = [
        "page_view",
        "scroll",
        "click",
        "search",
        "add_to_cart",
        "purchase",
    ];
    const SECTIONS: [&str; 5] = ["products", "category", "search", "articles", "account"];
    const REFERRERS: [&str; 4] = ["direct", "search_engine", "newsletter", "social"];
    const DEVICES: [&str; 4] = ["android", "windows", "ios", "macos"];
    let visitor = SplitMix(random.zipf(50_000_000)).next();
    let event = random.pick(&EVENTS);
    let section = random.pick(&SECTIONS);
    let referrer = random.pick(&REFERRERS);
    // Clicks arrive in order of time, give or take a minute.
    let millis = 1_798_761_600_000 + number / 160 + random.below(60_000);
    let page = random.zipf(100_000);
    let id = u128::from(random.next()) << 48 | u128::from(random.below(1 << 48));
    let device = DEVICES[visitor as usize % DEVICES.len()];
    record.fill(b' ');
    // A line longer than the record is cut off, which is the only error that writing to a slice can
    // give.
    let _ = write!(
        &mut record[..],
        "{:10}|{millis}|{id:028x}|{event}|/{section}/{page}|{referrer}|{device}",
        ""
    );
    record[layout.record_size() - 1] = b'\n';
    for (digit, at) in layout.key_mut(record).iter_mut().zip(0..) {
        *digit = b"0123456789abcdef"[visitor.rotate_left(4 * at) as usize % 16];
    }
}

/// The SplitMix64 generator. Stored test data depends on its exact output, so it cannot follow a
/// library's.
struct SplitMix(u64);

impl SplitMix {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ (z >> 31)
    }

    fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(limit)) >> 64) as u64
    }

    /// A rank below `count`: a power of two drawn evenly, then a rank within it, so rank n is as
    /// likely as 1/n to within a factor of two. Integers only, since floating point may differ
    /// between machines.
    fn zipf(&mut self, count: u64) -> u64 {
        let octave = 1 << self.below(u64::from(count.ilog2()) + 1);
        (octave - 1 + self.below(octave)) % count
    }

    /// One of `choices`, the first most often.
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.zipf(choices.len() as u64) as usize]
    }

    fn fill(&mut self, out: &mut [u8]) {
        let (words, tail) = out.as_chunks_mut();
        words.fill_with(|| self.next().to_le_bytes());
        tail.copy_from_slice(&self.next().to_le_bytes()[..tail.len()]);
    }
}
