//! Dividing records into their members, once for all that the transform does with them.

use std::borrow::Cow;
use std::ops::Range;

use super::grammar::{skip_name, skip_space, skip_value};
use super::{Found, find_among, unescape};

/// A huge name must not leave a huge buffer behind.
const KEPT_LEAD_BYTES: usize = 64;

/// The names of the last record's members. The next mostly has the same, and then none is parsed.
#[derive(Default)]
pub struct Outline {
    /// The bytes from the end of one value to the start of the next, and where the name is among them.
    leads: Vec<(Vec<u8>, Range<usize>)>,
}

impl Outline {
    /// Adds where each value of the well-formed `record` is to `values`, which is empty, and says whether
    /// its names are the last record's.
    #[inline]
    pub fn divide(&mut self, record: &[u8], values: &mut Vec<Range<usize>>) -> bool {
        let (mut at, mut is_same) = (0, true);
        while record.get(at) != Some(&b'}') {
            let start = match self.leads.get(values.len()) {
                Some((lead, _)) if record[at..].starts_with(lead) => {
                    skip_space(record, at + lead.len())
                }
                _ => {
                    let Ok((name, start)) = skip_name(record, at + 1) else {
                        break;
                    };
                    self.leads
                        .resize(self.leads.len().max(values.len() + 1), Default::default());
                    let lead = &mut self.leads[values.len()];
                    record[at..start].clone_into(&mut lead.0);
                    lead.0.shrink_to(KEPT_LEAD_BYTES);
                    (lead.1, is_same) = (name.start - at..name.end - at, false);
                    start
                }
            };
            let Ok(end) = skip_value(record, start) else {
                break;
            };
            values.push(start..end);
            at = skip_space(record, end);
        }
        is_same &= self.leads.len() == values.len();
        self.leads.truncate(values.len());
        is_same
    }

    /// The names as they are written.
    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        self.leads.iter().map(|(lead, name)| &lead[name.clone()])
    }

    /// That of the member with this `number`.
    pub fn name(&self, number: usize) -> Cow<'_, [u8]> {
        let (lead, name) = &self.leads[number];
        unescape(&lead[name.clone()])
    }

    /// The number of the member that is `wanted`.
    pub fn find(&self, wanted: &str) -> Option<Found<usize>> {
        find_among(self.names().map(unescape).zip(0..), wanted)
    }
}
