//! Dividing the input into splits: the stretches of records that the cells of the first pass read.

use std::num::NonZeroU8;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::list::{Excerpt, Lists};
use super::sequence::{Extent, Sequence};
use super::{Contour, Files, InputFile, Piece};
use crate::records::Layout;

/// The files that hold bytes, end to end. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Input(FileList);

#[derive(Clone, Debug)]
enum FileList {
    Inline(Arc<Sequence>),
    Stored(Arc<Lists>),
}

impl Input {
    /// The input that `files` make, in that order.
    pub fn new(files: &[InputFile]) -> Self {
        Self(FileList::Inline(Arc::new(Sequence::new(files.to_vec()))))
    }

    /// How many files hold bytes.
    pub fn files(&self) -> u64 {
        self.extent().files
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.extent().bytes
    }

    /// The work of reading it, in bytes: its size, with small files counted as larger than they
    /// are.
    pub fn weight(&self) -> u64 {
        self.extent().weight
    }

    /// Divides it into at most `count` splits of even weight, none of them empty. A split is at
    /// most a record larger than its share of the weight, unless that share is less than one small
    /// file weighs.
    pub fn splits(&self, layout: &Layout, count: u32) -> Splits {
        self.splits_with(layout, count, Contour::EVEN)
    }

    /// The same, with the shares of the weight that `contour` gives.
    pub fn splits_with(&self, layout: &Layout, count: u32, contour: Contour) -> Splits {
        self.splits_within(0..self.weight(), layout, count, contour)
    }

    /// The same, of only the whole files that lie at these `weights`.
    pub fn splits_within(
        &self,
        weights: Range<u64>,
        layout: &Layout,
        count: u32,
        contour: Contour,
    ) -> Splits {
        let weight = weights.end - weights.start;
        let bounds_of = |count: u32| {
            let bounds = contour.bounds(weight, count.max(1)).into_iter();
            Vec::from_iter(bounds.map(|bound| weights.start + bound))
        };
        let bounds = match &self.0 {
            FileList::Inline(sequence) => {
                let mut bounds = bounds_of(count);
                bounds.dedup_by_key(|weight| sequence.offset(layout, *weight));
                bounds
            }
            FileList::Stored(list) => match list.most_splits(layout, weight).min(count.into()) {
                _ if self.bytes() == 0 => vec![0],
                count => bounds_of(count as u32),
            },
        };
        Splits {
            input: self.clone(),
            layout: *layout,
            bounds,
        }
    }

    fn extent(&self) -> Extent {
        match &self.0 {
            FileList::Inline(sequence) => sequence.extent(),
            FileList::Stored(list) => list.extent(),
        }
    }
}

impl From<&Files> for Input {
    fn from(files: &Files) -> Self {
        match files {
            Files::Inline(files) => Self::new(files),
            _ => Self(FileList::Stored(Arc::new(Lists(files.lists().to_vec())))),
        }
    }
}

/// An input, divided.
#[derive(Clone, Debug)]
pub struct Splits {
    input: Input,
    layout: Layout,
    /// The weight before each split, and after the last.
    bounds: Vec<u64>,
}

impl Splits {
    /// How many there are.
    pub fn count(&self) -> u32 {
        self.bounds.len() as u32 - 1
    }

    /// Only these `splits`, numbered from 0.
    #[must_use]
    pub fn only(&self, splits: Range<u32>) -> Self {
        Self {
            input: self.input.clone(),
            layout: self.layout,
            bounds: self.bounds[splits.start as usize..=splits.end as usize].to_vec(),
        }
    }

    /// The [weight](Input::weight) of `splits`.
    pub fn weight(&self, splits: &Range<u32>) -> u64 {
        self.bounds[splits.end as usize] - self.bounds[splits.start as usize]
    }

    /// The size of `splits`. Of a stored list only workers know it exactly, and this is their share
    /// of the whole.
    pub fn bytes(&self, splits: Range<u32>) -> u64 {
        let offset = |split: u32| match &self.input.0 {
            FileList::Inline(sequence) => {
                sequence.offset(&self.layout, self.bounds[split as usize])
            }
            FileList::Stored(_) => {
                let before = u128::from(self.bounds[split as usize]);
                let weight = u128::from(self.input.weight().max(1));
                (self.layout).floor((u128::from(self.input.bytes()) * before / weight) as u64)
            }
        };
        offset(splits.end) - offset(splits.start)
    }

    /// What a worker must be told to read `splits`, if the input's files are in `folder`.
    pub fn select(&self, folder: &str, splits: Range<u32>) -> Selection {
        let bounds = &self.bounds[splits.start as usize..=splits.end as usize];
        let chosen = match &self.input.0 {
            FileList::Inline(sequence) => Chosen::Pieces(divide(sequence, &self.layout, bounds)),
            FileList::Stored(list) => {
                let (excerpts, weight_before) = list.excerpts(bounds[0]..bounds[bounds.len() - 1]);
                let bounds = bounds.iter().map(|bound| bound - weight_before).collect();
                Chosen::Listed { excerpts, bounds }
            }
        };
        Selection {
            folder: folder.to_owned(),
            is_doubted: false,
            lanes: Lanes::ALL,
            chosen,
        }
    }
}

/// The splits that a task reads, one for each of its cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    /// The folder that the pieces' paths are relative to.
    pub folder: String,
    /// Whether an earlier try may have misread them. Then each stretch is read until two readings
    /// agree, since a split of many pieces might otherwise never be read right.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_doubted: bool,
    /// Over how many connections each is read.
    #[serde(default, skip_serializing_if = "Lanes::are_all")]
    pub lanes: Lanes,
    chosen: Chosen,
}

/// Over how many connections at most a split of large files is read. Each costs a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lanes(NonZeroU8);

impl Lanes {
    /// Connections that carry a third of the link each still fill it.
    pub const ALL: Self = Self(NonZeroU8::new(3).unwrap());

    /// Every number that a plan may have.
    pub fn choices() -> impl Iterator<Item = Self> {
        (1..=Self::ALL.get()).filter_map(NonZeroU8::new).map(Self)
    }

    /// How many they are.
    pub const fn get(self) -> u8 {
        self.0.get()
    }

    /// Whether they are [`Self::ALL`].
    pub fn are_all(&self) -> bool {
        *self == Self::ALL
    }
}

impl Default for Lanes {
    fn default() -> Self {
        Self::ALL
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Chosen {
    Pieces(Vec<Vec<Piece>>),
    Listed {
        excerpts: Vec<Excerpt>,
        /// The weight before each split and after the last, from the start of the excerpts.
        bounds: Vec<u64>,
    },
}

impl Selection {
    /// The splits that consist of these `pieces`.
    pub fn new(folder: String, pieces: Vec<Vec<Piece>>) -> Self {
        Self {
            folder,
            is_doubted: false,
            lanes: Lanes::ALL,
            chosen: Chosen::Pieces(pieces),
        }
    }

    /// The frames whose files [`pieces`](Self::pieces) needs.
    pub fn excerpts(&self) -> &[Excerpt] {
        match &self.chosen {
            Chosen::Pieces(_) => &[],
            Chosen::Listed { excerpts, .. } => excerpts,
        }
    }

    /// The pieces of each split, given the files that are `listed` in those frames.
    pub fn pieces(&self, layout: &Layout, listed: Vec<InputFile>) -> Vec<Vec<Piece>> {
        match &self.chosen {
            Chosen::Pieces(pieces) => pieces.clone(),
            Chosen::Listed { bounds, .. } => divide(&Sequence::new(listed), layout, bounds),
        }
    }
}

/// The pieces between each two of the weights in `bounds`.
fn divide(sequence: &Sequence, layout: &Layout, bounds: &[u64]) -> Vec<Vec<Piece>> {
    let offset = |weight| sequence.offset(layout, weight);
    bounds
        .windows(2)
        .map(|pair| sequence.pieces(&(offset(pair[0])..offset(pair[1]))))
        .collect()
}
