//! The speeds that `skysort doctor` has measured on a deployment, which take the place of the
//! planner's guesses.

use serde::{Deserialize, Serialize};

use crate::cost::Architecture;

/// The version of the [text](Measured::encode) that a deployment keeps.
const FORMAT: u8 = 1;

/// The bytes a second that one worker moves to and from the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// On many connections, while it uploads nothing.
    pub download: f64,
    /// On many connections, while it downloads nothing.
    pub upload: f64,
    /// The sum of the two directions, while both are busy.
    pub both: f64,
    /// On a single connection.
    pub one_download: f64,
    /// On a single connection.
    pub one_upload: f64,
}

/// How fast the workers of one size are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    /// Their memory.
    pub memory_bytes: u64,
    /// Their link.
    pub link_bytes_per_s: Link,
    /// The processor seconds that each gets in a second.
    pub processors: f64,
    /// The work of such a second, where 1 is that of [`processor`](crate::processor)'s figures.
    pub processor_speed: f64,
}

/// The speeds of a deployment.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Measured {
    /// The function's processor at the time.
    pub architecture: Architecture,
    /// Each of its sizes at the time, smallest first.
    pub sizes: Vec<Size>,
    /// How fast the store makes one copy, if it made one.
    pub copy_bytes_per_s: Option<f64>,
}

/// The format, the architecture, the copy, and a [row](Size::row) for each size.
type Compact = (u8, Architecture, Option<u64>, Vec<[u64; 8]>);

impl Link {
    /// One whose directions have `bytes_per_s` each, which a single connection can fill.
    pub fn even(bytes_per_s: f64) -> Self {
        Self {
            both: 2.0 * bytes_per_s,
            ..Self::default().map(|_| bytes_per_s)
        }
    }

    /// The same, `factor` times as fast.
    #[must_use]
    pub fn times(self, factor: f64) -> Self {
        self.map(|bytes_per_s| bytes_per_s * factor)
    }

    /// The better of the two in each figure.
    #[must_use]
    pub fn max(self, other: Self) -> Self {
        let (mine, others) = (self.figures(), other.figures());
        Self::of(std::array::from_fn(|at| mine[at].max(others[at])))
    }

    fn map(self, change: impl Fn(f64) -> f64) -> Self {
        Self::of(self.figures().map(change))
    }

    fn figures(self) -> [f64; 5] {
        [
            self.download,
            self.upload,
            self.both,
            self.one_download,
            self.one_upload,
        ]
    }

    fn of([download, upload, both, one_download, one_upload]: [f64; 5]) -> Self {
        Self {
            download,
            upload,
            both,
            one_download,
            one_upload,
        }
    }
}

impl Size {
    /// In MiB, thousandths of a processor, and kB a second.
    fn row(&self) -> [u64; 8] {
        let [a, b, c, d, e] = self.link_bytes_per_s.figures().map(kilo);
        let [share, speed] = [self.processors, self.processor_speed].map(|it| kilo(it * 1e6));
        [self.memory_bytes >> 20, share, speed, a, b, c, d, e]
    }

    fn of_row([mib, share, speed, link @ ..]: [u64; 8]) -> Self {
        Self {
            memory_bytes: mib << 20,
            link_bytes_per_s: Link::of(link.map(|it| it as f64 * 1e3)),
            processors: share as f64 / 1e3,
            processor_speed: speed as f64 / 1e3,
        }
    }
}

impl Measured {
    /// A short text, since all of a function's variables must fit in 4 KB.
    pub fn encode(&self) -> String {
        let rows = self.sizes.iter().map(Size::row).collect();
        let copy = self.copy_bytes_per_s.map(kilo);
        let compact: Compact = (FORMAT, self.architecture, copy, rows);
        serde_json::to_string(&compact).expect("numbers serialize")
    }

    /// Nothing if `text` is of another format, or has a speed of zero.
    pub fn decode(text: &str) -> Option<Self> {
        let (format, architecture, copy, rows): Compact = serde_json::from_str(text).ok()?;
        let has_zero = rows.as_flattened().contains(&0) || copy == Some(0);
        (format == FORMAT && !has_zero).then(|| Self {
            architecture,
            sizes: rows.into_iter().map(Size::of_row).collect(),
            copy_bytes_per_s: copy.map(|it| it as f64 * 1e3),
        })
    }

    /// The sizes, with the chance of a slow worker taken out. No size is slower than a smaller one,
    /// and all have the median kind of processor.
    pub fn smoothed(&self) -> Vec<Size> {
        let mut speeds = Vec::from_iter(self.sizes.iter().map(|it| it.processor_speed));
        speeds.sort_by(f64::total_cmp);
        let smooth = |smaller: &mut Size, size: &Size| {
            *smaller = Size {
                memory_bytes: size.memory_bytes,
                link_bytes_per_s: size.link_bytes_per_s.max(smaller.link_bytes_per_s),
                processors: size.processors.max(smaller.processors),
                processor_speed: speeds[speeds.len() / 2],
            };
            Some(*smaller)
        };
        self.sizes.iter().scan(Size::default(), smooth).collect()
    }
}

fn kilo(value: f64) -> u64 {
    (value / 1e3).round().max(1.0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measured(sizes: &[(u64, f64, f64)]) -> Measured {
        let size = |&(mib, link, speed): &(u64, f64, f64)| Size {
            memory_bytes: mib << 20,
            link_bytes_per_s: Link::of([1.0, 2.0, 3.0, 4.0, 5.0]).times(link),
            processors: 0.25,
            processor_speed: speed,
        };
        Measured {
            architecture: Architecture::Arm64,
            sizes: sizes.iter().map(size).collect(),
            copy_bytes_per_s: Some(80e6),
        }
    }

    #[test]
    fn figures_survive_a_short_text_and_nonsense_is_not_believed() {
        let figures = measured(&[(10_240, 375e6, 0.5); 9]);
        let text = figures.encode();
        assert!(text.len() < 600, "{text}");
        assert_eq!(Measured::decode(&text), Some(figures));
        for wrong in [&text.replacen('1', "2", 1), &text.replace("250", "0"), ""] {
            assert_eq!(Measured::decode(wrong), None);
        }
    }

    #[test]
    fn one_slow_worker_does_not_mark_its_size() {
        let figures = measured(&[(384, 5e6, 1.0), (512, 1e6, 0.2), (640, 6e6, 1.1)]);
        let expected = measured(&[(384, 5e6, 1.0), (512, 5e6, 1.0), (640, 6e6, 1.0)]);
        assert_eq!(figures.smoothed(), expected.sizes);
    }
}
