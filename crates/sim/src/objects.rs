//! What lies in the store. An object has no bytes, only the flaws that the promises are about.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::BitOr;
use std::rc::Rc;

use skysort_core::formats::job::Outcome;
use skysort_core::names::Series;
use skysort_core::shape::Shape;
use skysort_core::step::{Step, StepId};

use crate::store::Folder;

/// How an object's records differ from the right ones. Whatever is made from them inherits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flaws {
    /// Some changed after the first pass had counted them.
    pub garbled: bool,
    /// Some come from an input file that took the place of the job's own.
    pub foreign: bool,
}

impl BitOr for Flaws {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            garbled: self.garbled | other.garbled,
            foreign: self.foreign | other.foreign,
        }
    }
}

/// The object of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Object {
    pub flaws: Flaws,
    /// Whether its bytes changed in the store, after its blocks were checksummed.
    pub corrupt: bool,
}

/// One generation of a job: its record, its outcome and its cells.
pub struct Job {
    pub record: skysort_core::formats::job::Job,
    pub shape: Shape,
    /// The version of the input that it pinned.
    pub input_version: u32,
    pub outcome: RefCell<Option<Outcome>>,
    /// Whether the store has ever lost or corrupted one of its objects.
    pub damaged: Cell<bool>,
    number: u64,
    cells: RefCell<Vec<Vec<Slot>>>,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    object: Option<Object>,
    ever_stored: bool,
}

/// One OUTPUT, with its INPUT.
#[derive(Default)]
pub struct Output {
    pub number: u64,
    /// Goes up when an input file is replaced by one of the same size.
    pub input_version: Cell<u32>,
    pub generations: RefCell<Vec<Rc<Job>>>,
    /// The job that the manifest lists the parts of.
    pub manifest: RefCell<Option<Rc<Job>>>,
    /// How many commands are at work on it, and how many ever began.
    pub commands: Cell<(u32, u32)>,
    /// The promises that were seen to be broken.
    pub broken: RefCell<BTreeSet<String>>,
}

impl Job {
    /// A job with nothing stored. No other job has its `number`.
    pub fn new(
        record: skysort_core::formats::job::Job,
        shape: Shape,
        input_version: u32,
        number: u64,
    ) -> Self {
        let cells = RefCell::new(
            shape
                .steps()
                .iter()
                .map(|step| vec![Slot::default(); step.cells as usize])
                .collect(),
        );
        Self {
            record,
            shape,
            input_version,
            outcome: RefCell::default(),
            damaged: Cell::new(false),
            number,
            cells,
        }
    }

    pub fn step(&self, step: StepId) -> &Step {
        &self.shape.steps()[step]
    }

    /// The step that makes the files of the result.
    pub fn parts(&self) -> StepId {
        self.shape
            .steps()
            .iter()
            .rposition(|step| step.series == Some(Series::Parts))
            .expect("the input is not empty")
    }

    pub fn folder(&self, step: StepId) -> Folder {
        Folder(self.number << 32 | step as u64)
    }

    pub fn get(&self, step: StepId, cell: u32) -> Option<Object> {
        self.cells.borrow()[step][cell as usize].object
    }

    pub fn set(&self, step: StepId, cell: u32, object: Option<Object>) {
        let slot = &mut self.cells.borrow_mut()[step][cell as usize];
        *slot = Slot {
            object,
            ever_stored: slot.ever_stored || object.is_some(),
        };
    }

    pub fn was_ever_stored(&self, step: StepId, cell: u32) -> bool {
        self.cells.borrow()[step][cell as usize].ever_stored
    }

    /// Every cell, stored or not.
    pub fn cells(&self) -> impl Iterator<Item = (StepId, u32)> {
        self.shape
            .steps()
            .iter()
            .enumerate()
            .flat_map(|(id, step)| (0..step.cells).map(move |cell| (id, cell)))
    }

    /// Whether the objects of `step` have no place in the store after `outcome`.
    pub fn is_litter(&self, step: StepId, outcome: &Outcome) -> bool {
        self.step(step).series != Some(Series::Parts)
            || !matches!(outcome, Outcome::Committed { .. })
    }
}

impl Output {
    pub fn latest(&self) -> Option<Rc<Job>> {
        self.generations.borrow().last().cloned()
    }

    pub fn input_folder(&self) -> Folder {
        Folder(u64::MAX - 2 * self.number)
    }

    pub fn records_folder(&self) -> Folder {
        Folder(u64::MAX - 2 * self.number - 1)
    }

    /// Records that `promise` is broken, unless it `holds`.
    pub fn require(&self, holds: bool, promise: &str) {
        if !holds {
            self.broken.borrow_mut().insert(promise.to_owned());
        }
    }

    /// Checks that the manifest, if there is one, lists exactly the input's records.
    pub fn check_result(&self) {
        let Some(job) = &*self.manifest.borrow() else {
            return;
        };
        for part in (0..job.shape.parts()).map(|cell| job.get(job.parts(), cell)) {
            self.require(part.is_some(), "a committed part is missing");
            self.require(
                part.unwrap_or_default() == Object::default(),
                "a committed part holds wrong records",
            );
        }
    }
}
