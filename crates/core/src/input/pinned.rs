//! The files that a job pins, and how others differ from them.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::list::class_bytes;
use super::{Excerpt, InputFile, StorageClass, StoredList, Stretch};
use crate::records::Layout;

/// The input files that a job pins, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Files {
    /// The files themselves.
    Inline(Vec<InputFile>),
    /// Where to find them.
    Stored(StoredList),
    /// Where to find those of each stretch, if they were too many for one surveyor.
    Divided {
        /// How they were divided. The same stretches give the same lists again.
        stretches: Vec<Stretch>,
        /// The lists of those that have any.
        lists: Vec<StoredList>,
    },
}

impl Files {
    /// The most files that a new job keeps inline: one page of a listing.
    pub const MOST_INLINE: usize = 1000;

    /// How a job pins `files`, and the bytes of the list that it then refers to, if any.
    pub fn pin(files: &[InputFile]) -> (Self, Option<Vec<u8>>) {
        if files.len() <= Self::MOST_INLINE {
            return (Self::Inline(files.to_vec()), None);
        }
        let (list, bytes) = StoredList::encode(files);
        (Self::Stored(list), Some(bytes))
    }

    /// How many there are, empty ones included.
    pub fn count(&self) -> u64 {
        self.inline().len() as u64 + self.lists().iter().map(StoredList::count).sum::<u64>()
    }

    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.class_bytes()
            .into_values()
            .fold(0, u64::saturating_add)
    }

    /// Their size in each storage class.
    pub fn class_bytes(&self) -> BTreeMap<StorageClass, u64> {
        let inline = self.inline().iter().map(|file| (file.class, file.bytes));
        class_bytes(inline.chain(self.lists().iter().flat_map(|it| it.class_bytes.clone())))
    }

    /// Those that are known without reading a stored list: all or none.
    pub fn inline(&self) -> &[InputFile] {
        match self {
            Self::Inline(files) => files,
            Self::Stored(_) | Self::Divided { .. } => &[],
        }
    }

    /// The lists that hold the others, end to end.
    pub fn lists(&self) -> &[StoredList] {
        match self {
            Self::Inline(_) => &[],
            Self::Stored(list) => std::slice::from_ref(list),
            Self::Divided { lists, .. } => lists,
        }
    }

    /// Those with these `numbers`, as far as there are any.
    pub fn window(&self, numbers: Range<u64>) -> Window {
        let mut before = 0;
        let mut among_next = |count: u64| {
            let [start, end] = [numbers.start, numbers.end].map(|it| it.saturating_sub(before));
            before += count;
            start.min(count) as usize..end.min(count) as usize
        };
        let files = self.inline()[among_next(self.inline().len() as u64)].to_vec();
        let excerpts = (self.lists().iter())
            .map(|list| (list, among_next(list.count())))
            .filter(|(_, numbers)| !numbers.is_empty())
            .map(|(list, numbers)| list.frames_of(numbers));
        let excerpts = excerpts.collect();
        Window { files, excerpts }
    }

    /// Whether they can be divided into splits of `layout`'s records. A checksum shows only that a
    /// record is as written.
    pub fn is_sound(&self, layout: &Layout) -> bool {
        let is_whole = |bytes| layout.floor(bytes) == bytes;
        self.bytes() < 1 << 60
            && self.inline().iter().all(|file| is_whole(file.bytes))
            && (self.lists().iter()).all(|list| list.is_sound() && is_whole(list.bytes()))
    }
}

/// Consecutive files that a job has pinned, or where to read them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Those of an inline list.
    pub files: Vec<InputFile>,
    /// Or else the frames that hold them, and which of the files in those they are.
    pub excerpts: Vec<(Excerpt, Range<usize>)>,
}

/// The first way in which the `files` now in `folder` are not those that a job has `pinned`.
pub fn difference(folder: &str, pinned: &[InputFile], files: &[InputFile]) -> Option<String> {
    let is_same = |(then, now): &(&InputFile, &InputFile)| {
        let proofs = then.proof.as_ref().zip(now.proof.as_ref());
        (&then.path, then.bytes, &then.etag) == (&now.path, now.bytes, &now.etag)
            && proofs.is_none_or(|(then, now)| match then.listed_crc32() {
                Some(crc32) => now.listed_crc32() == Some(crc32),
                None => then == now,
            })
    };
    let same = pinned.iter().zip(files).take_while(is_same).count();
    let then = pinned.get(same);
    let now = files.get(same);
    let lacks = |files: &[InputFile], file: &InputFile| {
        files[same..].iter().all(|other| other.path != file.path)
    };
    if let Some(then) = then.filter(|then| lacks(files, then)) {
        return Some(format!("its input also has {folder}{}", then.path));
    }
    let now = now?;
    let problem = if lacks(pinned, now) {
        "is not part of its input (to go on without it, leave it out with --exclude)"
    } else if then.is_some_and(|then| then.path == now.path) {
        "has changed since it began"
    } else {
        "comes later in its input"
    };
    Some(format!("{folder}{} {problem}", now.path))
}
