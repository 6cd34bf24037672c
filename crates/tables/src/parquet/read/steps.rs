//! Giving stored numbers the codes by which a [batch](crate::transform::batch) is judged.

use super::entries::Batch;
use crate::parquet::datum::{Leaf, leading_number};
use crate::parquet::meaning::Meaning;

const SIGN: u64 = 1 << 63;

/// How the bits of a number become its *place*, which grows with its value.
#[derive(Clone, Copy)]
pub(super) enum Order {
    Unsigned,
    /// With so many unused high bits.
    Signed(u32),
    /// Likewise, and with the bits of infinity once those are gone.
    Float(u32, u64),
}

impl Order {
    pub fn of(meaning: Meaning) -> Option<Self> {
        Some(match meaning {
            Meaning::Unsigned => Self::Unsigned,
            Meaning::Signed { bytes: 4, .. } | Meaning::Date => Self::Signed(32),
            Meaning::Signed { .. } | Meaning::Timestamp { .. } => Self::Signed(0),
            Meaning::Float { bytes: 4 } => {
                Self::Float(32, u64::from(f32::INFINITY.to_bits()) << 32)
            }
            Meaning::Float { bytes: 8 } => Self::Float(0, f64::INFINITY.to_bits()),
            _ => return None,
        })
    }

    #[inline(always)]
    fn place(self, bits: u64) -> u64 {
        match self {
            Self::Unsigned => bits,
            Self::Signed(unused) => bits << unused ^ SIGN,
            // NaN is the greatest, whatever its sign.
            Self::Float(unused, infinity) if bits << unused & !SIGN > infinity => u64::MAX,
            Self::Float(unused, _) if bits << unused & SIGN == 0 => bits << unused | SIGN,
            Self::Float(unused, _) => !(bits << unused),
        }
    }

    /// The bits of the number at this `place`.
    pub fn bits(self, place: u64) -> u64 {
        match self {
            Self::Unsigned => place,
            Self::Float(unused, _) if place & SIGN == 0 => !place >> unused,
            Self::Signed(unused) | Self::Float(unused, _) => (place ^ SIGN) >> unused,
        }
    }

    /// The place of the least number.
    pub fn least(self) -> u64 {
        match self {
            Self::Float(_, infinity) => !(infinity | SIGN),
            _ => 0,
        }
    }
}

/// The places at which the numbers of one column come to compare otherwise with a literal.
pub(super) struct Steps {
    pub leaf: Leaf,
    pub order: Order,
    pub steps: Vec<u64>,
}

impl Steps {
    /// Appends the code of each datum in `batch`: the level of a null, or else what follows from the steps below it.
    pub fn code(&self, batch: Batch<'_>, codes: &mut Vec<u32>) {
        let defined = u32::from(self.leaf.defined);
        codes.extend(batch.spans.iter().map(|span| {
            // The head of a number's entry is one byte.
            let (&head, value) = batch.bytes[span.start as usize..]
                .split_first()
                .expect("a datum is whole");
            let place = self
                .order
                .place(leading_number(value, span.size as usize - 1));
            let below = self.steps.partition_point(|&it| it <= place) as u32;
            if u32::from(head) < defined {
                head.into()
            } else {
                defined + below
            }
        }));
    }
}
