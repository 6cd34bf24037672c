//! What the first pass does for a table, and not for records of a fixed width.

use skysort_core::facts::RowFacts;
use skysort_core::formats::sealed::seal;
use skysort_core::input::Piece;
use skysort_core::table::{FileProfile, Format};
use skysort_core::task::Stop;
use skysort_engine::store::Store;
use skysort_engine::worker::input_stop;

use crate::records::PROBE;
use crate::worker::{Worker, side_by_side};

/// Bytes that no checksum covers are read twice: a boundary, a header or a footer.
const READS_OF_UNCHECKED: usize = 2;

impl Worker<'_> {
    /// Moves the ends of `splits` to where files can be divided.
    pub(super) fn align(&self, splits: &mut [Vec<Piece>]) {
        let is_divisible = self
            .data()
            .table
            .as_ref()
            .is_none_or(|it| it.is_divisible());
        for pieces in splits.iter_mut().filter(|_| !is_divisible) {
            pieces.retain(|piece| piece.range.start == 0);
            (pieces.iter_mut()).for_each(|piece| piece.range.end = piece.file_bytes);
        }
    }

    /// Makes the reads that it takes to align and decode the split of these `pieces`, besides those
    /// of the pieces themselves. Unless it `is_first` in its task, the split before has found its
    /// start, and has kept that file's header or footer.
    pub(super) async fn look(
        &self,
        input: &Store,
        pieces: &[Piece],
        is_first: bool,
    ) -> Result<(), Stop> {
        let Some(file) = &self.data().table else {
            return Ok(());
        };
        let looks = |piece: &Piece| {
            let is_new = is_first || piece.range.start == 0;
            let is_inner = |offset| usize::from((1..piece.file_bytes).contains(&offset));
            let boundaries =
                usize::from(is_new) * is_inner(piece.range.start) + is_inner(piece.range.end);
            let header = usize::from(is_new && boundaries > 0);
            match file.clicks.format {
                Format::Parquet => usize::from(is_new),
                _ => header + boundaries,
            }
        };
        let reads = (pieces.iter())
            .flat_map(|piece| std::iter::repeat_n(piece, READS_OF_UNCHECKED * looks(piece)));
        let read = async |piece: &Piece| {
            let reader = input.open(&piece.path, PROBE, Some(&piece.etag)).await;
            reader.map(drop).map_err(input_stop)
        };
        side_by_side(reads.map(read)).await.map(drop)
    }

    /// The facts about the rows of the split `cell`. It stores the profile that they name.
    pub(super) fn describe_rows(&self, cell: u32) -> Result<RowFacts, Stop> {
        let Some(file) = &self.data().table else {
            return Ok(RowFacts::default());
        };
        let mut facts = RowFacts {
            longest_bytes: file.row_bytes as u32,
            ..RowFacts::default()
        };
        if let Some(profile) = file.profile.clone() {
            let file = "clicks".to_owned();
            let profiles = [FileProfile { file, profile }];
            let id = FileProfile::id(&profiles);
            let task = &self.invocation.task;
            let runs = task.work.series().expect("runs are stored");
            let name = task.context.job.profiles(runs, cell, id);
            (self.outbox).send_spill(cell, name, seal(&&profiles[..]).into())?;
            facts.profiles = Some(id);
        }
        Ok(facts)
    }
}
