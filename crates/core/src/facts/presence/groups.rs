//! Finding a group of files that lacks a column, in the few bytes that a split's label has for that.
//!
//! A group is an earlier result, or all the new files. The first groups have bits of their own, which tell whether any of
//! their rows has each column. The others find no room, so each stretch of their files must have the columns itself.

use std::ops::BitOr;

use serde::{Deserialize, Serialize};

use super::{BITS, bits};

/// What some stretches of files have shown of their groups' columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Groups {
    /// For each group that has room, whether it needs the columns, and then which it has.
    flags: u64,
    /// The first group without room that has a stretch which needs a column and lacks it, and that column.
    crowded: Option<(usize, usize)>,
}

/// A column that a group needs and lacks, by their numbers.
pub(super) struct Lack {
    pub group: usize,
    pub column: usize,
    /// Whether it is only known of a stretch, since the group had no room.
    pub is_partial: bool,
}

impl Groups {
    /// What a stretch of `group` adds that `has` each column or not, and that `needs` them or not.
    pub fn of(group: usize, needs: bool, has: &[bool]) -> Self {
        if group < room(has.len()) {
            let own = bits([needs].into_iter().chain(has.iter().copied()));
            return Self {
                flags: own << (group * (1 + has.len())),
                crowded: None,
            };
        }
        let lacked = has.iter().position(|&it| needs && !it);
        Self {
            flags: 0,
            crowded: lacked.map(|column| (group, column)),
        }
    }

    /// The first lack among so many `columns`.
    pub fn first_lack(&self, columns: usize) -> Option<Lack> {
        let whole = (0..room(columns)).find_map(|group| {
            let own = self.flags >> (group * (1 + columns));
            let is_lacked = |it: &usize| own & 1 == 1 && own >> (it + 1) & 1 == 0;
            Some((group, (0..columns.min(BITS - 1)).find(is_lacked)?))
        });
        whole.or(self.crowded).map(|(group, column)| Lack {
            group,
            column,
            is_partial: whole.is_none(),
        })
    }
}

impl BitOr for Groups {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            flags: self.flags | other.flags,
            crowded: self.crowded.into_iter().chain(other.crowded).min(),
        }
    }
}

/// How many groups have bits of their own for so many `columns`.
pub(super) fn room(columns: usize) -> usize {
    (BITS / (1 + columns)).max(1)
}
