//! Finding the rows of an Iceberg table's data file that its delete files take away.
//!
//! Both kinds of delete become positions before the file is decoded. A delete by equality therefore reads its columns
//! apart, by field id, and needs nothing of the job: those columns may have been dropped, widened or left out.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::buf::Reader;
use bytes::{Buf, Bytes};
use parquet::basic::Type as Physical;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{self, AsBytes, ByteArray, DataType};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use skysort_core::deletes::{DeleteFile, Deletes, ROW_NUMBER_ID};
use skysort_core::table::{Table, Target};

use super::by_id::renamed;
use super::fault::{Fault, Result, guarded};
use super::field_ids::field_id;
use super::meaning::{Meaning, int96_nanos};
use super::read::footer_bytes;
use super::schema::Schema;
use crate::{Error, File};

/// The field ids that Iceberg gives the columns of a file of position deletes.
const PATH_ID: i32 = 2_147_483_546;
const POSITION_ID: i32 = 2_147_483_545;
const BATCH_ROWS: usize = 4096;
/// What a key takes in a set besides its bytes.
const KEY_OVERHEAD_BYTES: u64 = 64;
/// The keys of equality deletes may take this share of a decoder's memory.
const MEMORY_SHARE: u64 = 4;

/// The deleted rows of one data file, or of a stretch of it.
#[derive(Clone, Default)]
pub struct DeletedRows {
    bits: Arc<[u64]>,
    /// The position in the file of the row that counts as the first.
    first: u64,
    /// The number that the file's first row has among the job's.
    first_number: u64,
}

impl DeletedRows {
    /// Whether the row at `position`, from 0, is deleted.
    #[inline]
    pub(crate) fn has(&self, position: u64) -> bool {
        let bit = self.first + position;
        (self.bits.get((bit / 64) as usize)).is_some_and(|word| word >> (bit % 64) & 1 == 1)
    }

    /// The number among the job's rows of the one at `position`, from 0.
    pub(crate) fn number_of(&self, position: u64) -> u64 {
        self.first_number + self.first + position
    }

    /// How many of the rows at these `positions` are deleted.
    pub fn count(&self, positions: Range<u64>) -> u64 {
        let end = positions.end.min(64 * self.bits.len() as u64);
        (positions.start..end).filter(|&it| self.has(it)).count() as u64
    }

    /// The deleted rows among those that follow the first `count`.
    pub(crate) fn after(&self, count: u64) -> Self {
        Self {
            first: self.first + count,
            ..self.clone()
        }
    }
}

type Open = dyn Fn(&DeleteFile) -> std::io::Result<Arc<dyn File>> + Send;
/// The deleted values, by the field ids of their columns.
type Keys = BTreeMap<Vec<i32>, HashSet<Vec<u8>>>;

/// Reads the delete files of one input.
pub struct DeleteReader {
    deletes: Arc<Deletes>,
    /// The table, whose name mapping gives ids to the columns of data files that have none.
    target: Option<Box<Target>>,
    open: Box<Open>,
    memory_bytes: u64,
    /// The last data file's equality deletes, by their URLs. The files of a partition mostly have the same.
    last: (Vec<String>, Keys),
}

impl DeleteReader {
    /// A reader of the `deletes` of `table`, whose files `open` gives, beside a decoder that has `memory_bytes`.
    pub fn new(
        (table, deletes): (&Table, Arc<Deletes>),
        memory_bytes: u64,
        open: impl Fn(&DeleteFile) -> std::io::Result<Arc<dyn File>> + Send + 'static,
    ) -> Self {
        Self {
            deletes,
            target: table.target.clone(),
            open: Box::new(open),
            memory_bytes,
            last: Default::default(),
        }
    }

    /// The deleted rows of `file`, which is at `path` in the input, in the row groups that overlap `bytes`.
    pub fn rows_of(
        &mut self,
        path: &str,
        file: &dyn File,
        bytes: Range<u64>,
    ) -> std::result::Result<DeletedRows, Error> {
        let deletes = self.deletes.clone();
        let affected = deletes.data.get(path);
        let first_number = deletes.first_rows.get(path).copied().unwrap_or(0);
        if affected.is_none() && deletes.originals.is_none() {
            return Ok(DeletedRows {
                first_number,
                ..DeletedRows::default()
            });
        }
        let of_data = |fault: Fault| fault.of_file(file.name());
        let data = Opened::new(file, self.target.as_deref()).map_err(of_data)?;
        let rows = data.footer.file_metadata().num_rows().max(0) as u64;
        if rows / 8 > self.memory_bytes {
            return Err(of_data(Fault::Memory("its count of rows is", rows / 8)));
        }
        let mut bits = vec![0u64; rows.div_ceil(64) as usize];
        if let Some(originals) = &deletes.originals {
            bits.fill(u64::MAX);
            let numbers = first_number..first_number + rows;
            let mut keep =
                |position: u64| bits[(position / 64) as usize] &= !(1 << (position % 64));
            for (listed, [least, greatest]) in &originals.files {
                if *least < numbers.end && *greatest >= numbers.start {
                    self.read(listed, |it| it.numbers_within(&numbers, &mut keep))?;
                }
            }
        }
        let mut delete = |position: u64| {
            if let Some(word) = bits.get_mut((position / 64) as usize) {
                *word |= 1 << (position % 64);
            }
        };
        let (by_position, by_equality): (Vec<_>, Vec<_>) =
            deletes.of(path).partition(|it| it.equality_ids.is_empty());
        for (listed, affected) in by_position.into_iter().zip(affected.into_iter().cycle()) {
            self.read(listed, |it| it.positions(&affected.listed_as, &mut delete))?;
        }
        let urls = Vec::from_iter(by_equality.iter().map(|it| it.url()));
        if self.last.0 != urls {
            self.last = Default::default();
            self.last = (urls, self.keys(&by_equality)?);
        }
        for (ids, keys) in &self.last.1 {
            let visit = |position, key: &[u8]| {
                if keys.contains(key) {
                    delete(position);
                }
                Ok(())
            };
            data.each_key(ids, &bytes, visit).map_err(of_data)?;
        }
        Ok(DeletedRows {
            bits: bits.into(),
            first: 0,
            first_number,
        })
    }

    fn keys(&self, files: &[&DeleteFile]) -> std::result::Result<Keys, Error> {
        let (mut all, mut held) = (Keys::new(), 0);
        for listed in files {
            let ids = &listed.equality_ids;
            let keys = all.entry(ids.clone()).or_default();
            let add = |_, key: &[u8]| {
                held +=
                    u64::from(keys.insert(key.to_vec())) * (key.len() as u64 + KEY_OVERHEAD_BYTES);
                match held > self.memory_bytes / MEMORY_SHARE {
                    true => Err(Fault::Memory(
                        "its deleted values are",
                        4 * self.memory_bytes,
                    )),
                    false => Ok(()),
                }
            };
            self.read(listed, |opened| {
                ids.iter()
                    .try_for_each(|&id| opened.needed_leaf(id).map(drop))?;
                opened.each_key(ids, &(0..u64::MAX), add)
            })?;
        }
        Ok(all)
    }

    fn read(
        &self,
        listed: &DeleteFile,
        read: impl FnOnce(&Opened<'_>) -> Result<()>,
    ) -> std::result::Result<(), Error> {
        let file = (self.open)(listed)?;
        let outcome = Opened::new(&*file, None).and_then(|it| read(&it));
        outcome.map_err(|fault| match fault {
            Fault::Damaged(what) => Error::Input(format!(
                "the delete file {} is damaged: {what}",
                file.name()
            )),
            fault => fault.of_file(file.name()),
        })
    }
}

/// A file whose footer has been read.
struct Opened<'a> {
    file: &'a dyn File,
    footer: ParquetMetaData,
    /// The field id of each leaf.
    ids: Vec<Option<i32>>,
}

/// Some values of a column, and its nulls.
type Values<T> = Vec<Option<<T as DataType>::T>>;
/// Appends the next value of a column to each of some keys.
type Appender = Box<dyn FnMut(&mut [Vec<u8>]) -> Result<()>>;

impl<'a> Opened<'a> {
    /// A delete file, or a data file of the `target`.
    fn new(file: &'a dyn File, target: Option<&Target>) -> Result<Self> {
        let last = |bytes: u64| file.read(file.bytes().saturating_sub(bytes)..file.bytes());
        let end = last(footer_bytes(&last(FOOTER_SIZE as u64)?)?)?;
        let footer = guarded(|| ParquetMetaDataReader::new().parse_and_finish(&end))?;
        let schema = renamed(Schema::of_file(footer.file_metadata())?, target)?;
        let ids = Vec::from_iter(
            schema
                .descriptor
                .columns()
                .iter()
                .map(|it| field_id(it.self_type())),
        );
        Ok(Self { file, footer, ids })
    }

    /// The leaf that has the field `id`, unless the file is older than that column.
    fn leaf(&self, id: i32) -> Result<Option<usize>> {
        let leaves = self.footer.file_metadata().schema_descr().columns();
        match self.ids.iter().position(|it| *it == Some(id)) {
            Some(leaf) if leaves[leaf].max_rep_level() > 0 => {
                Err(Fault::damaged("rows are deleted by a column in a list"))
            }
            found => Ok(found),
        }
    }

    fn needed_leaf(&self, id: i32) -> Result<usize> {
        (self.leaf(id)?).ok_or_else(|| Fault::Damaged(format!("it lacks the field {id}")))
    }

    /// Gives `delete` each position that this file of position deletes has for the data file at `url`.
    fn positions(&self, url: &str, delete: &mut impl FnMut(u64)) -> Result<()> {
        let (url, paths) = (url.as_bytes(), self.needed_leaf(PATH_ID)?);
        let positions = self.needed_leaf(POSITION_ID)?;
        for group in self.footer.row_groups() {
            let known = (group.column(paths).statistics()).filter(|it| !it.is_min_max_deprecated());
            let bounds = known.and_then(|it| it.min_bytes_opt().zip(it.max_bytes_opt()));
            if bounds
                .is_some_and(|(least, most)| url < least || url > most && !url.starts_with(most))
            {
                continue;
            }
            let mut paths = self.column::<data_type::ByteArrayType>(group, paths)?;
            let mut positions = self.column::<data_type::Int64Type>(group, positions)?;
            for count in batches(group) {
                for pair in paths(count)?.into_iter().zip(positions(count)?) {
                    match pair {
                        (Some(path), Some(position @ 0..)) if path.data() == url => {
                            delete(position as u64)
                        }
                        (Some(_), Some(0..)) => {}
                        _ => return Err(Fault::damaged("a row has no path or no position")),
                    }
                }
            }
        }
        Ok(())
    }

    /// Gives `visit` each of the row numbers in this file that is `within` a range, as a position in that.
    fn numbers_within(&self, within: &Range<u64>, visit: &mut impl FnMut(u64)) -> Result<()> {
        let leaf = self.needed_leaf(ROW_NUMBER_ID)?;
        for group in self.footer.row_groups() {
            if let Some(Statistics::Int64(known)) = group.column(leaf).statistics()
                && let Some((&least, &most)) = known.min_opt().zip(known.max_opt())
                && (least as u64 >= within.end || (most as u64) < within.start)
            {
                continue;
            }
            let mut next = self.column::<data_type::Int64Type>(group, leaf)?;
            for count in batches(group) {
                let numbers = next(count)?.into_iter().flatten().map(|it| it as u64);
                (numbers.filter(|it| within.contains(it))).for_each(|it| visit(it - within.start));
            }
        }
        Ok(())
    }

    /// Gives `visit` the position of each row in the row groups that overlap `bytes`, and its values in the columns with
    /// these `ids`. Equal values give equal keys, in whichever of a column's types they are stored.
    fn each_key(
        &self,
        ids: &[i32],
        bytes: &Range<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let leaves: Vec<_> = ids.iter().map(|&id| self.leaf(id)).collect::<Result<_>>()?;
        let (mut position, mut keys) = (0, vec![Vec::new(); BATCH_ROWS]);
        for group in self.footer.row_groups() {
            let chunks: Vec<_> =
                guarded(|| Ok(group.columns().iter().map(|it| it.byte_range()).collect()))?;
            if !(chunks.iter())
                .any(|&(start, size)| start < bytes.end && start + size > bytes.start)
            {
                position += group.num_rows() as u64;
                continue;
            }
            let appenders = leaves.iter().map(|&leaf| self.appender(group, leaf));
            let mut appenders: Vec<_> = appenders.collect::<Result<_>>()?;
            for count in batches(group) {
                let keys = &mut keys[..count];
                keys.iter_mut().for_each(Vec::clear);
                appenders.iter_mut().try_for_each(|append| append(keys))?;
                for key in keys {
                    visit(position, key)?;
                    position += 1;
                }
            }
        }
        Ok(())
    }

    fn appender(&self, group: &RowGroupMetaData, leaf: Option<usize>) -> Result<Appender> {
        let Some(leaf) = leaf else {
            return Ok(Box::new(|keys| {
                keys.iter_mut().for_each(|key| key.push(0));
                Ok(())
            }));
        };
        let meaning = Meaning::of(group.column(leaf).column_descr().self_type());
        let number = move |value: i128, key: &mut Vec<u8>| match meaning {
            Meaning::Timestamp { nanos } => key.extend((value * i128::from(nanos)).to_le_bytes()),
            _ => key.extend(value.to_le_bytes()),
        };
        let bytes = move |value: &ByteArray, key: &mut Vec<u8>| match (meaning, value.data()) {
            (Meaning::Decimal { .. }, digits @ [first, ..]) => {
                let sign = -i128::from(*first >= 0x80);
                number(
                    digits
                        .iter()
                        .fold(sign, |sum, &it| sum << 8 | i128::from(it)),
                    key,
                )
            }
            (_, value) => key.extend(value.len().to_le_bytes().iter().chain(value)),
        };
        let at = (group, leaf);
        use data_type as it;
        match group.column(leaf).column_type() {
            Physical::BOOLEAN => {
                self.appending::<it::BoolType>(at, move |&it, key| number(it.into(), key))
            }
            Physical::INT32 => {
                self.appending::<it::Int32Type>(at, move |&it, key| number(it.into(), key))
            }
            Physical::INT64 => {
                self.appending::<it::Int64Type>(at, move |&it, key| number(it.into(), key))
            }
            Physical::INT96 => self.appending::<it::Int96Type>(at, move |it, key| {
                number(int96_nanos(it.as_bytes()), key)
            }),
            Physical::FLOAT => self
                .appending::<it::FloatType>(at, |&it, key| key.extend(f64::from(it).to_le_bytes())),
            Physical::DOUBLE => {
                self.appending::<it::DoubleType>(at, |it, key| key.extend(it.to_le_bytes()))
            }
            Physical::BYTE_ARRAY => self.appending::<it::ByteArrayType>(at, bytes),
            Physical::FIXED_LEN_BYTE_ARRAY => {
                self.appending::<it::FixedLenByteArrayType>(at, move |it, key| bytes(it, key))
            }
        }
    }

    fn appending<T: DataType>(
        &self,
        (group, leaf): (&RowGroupMetaData, usize),
        put: impl Fn(&T::T, &mut Vec<u8>) + 'static,
    ) -> Result<Appender> {
        let mut next = self.column::<T>(group, leaf)?;
        Ok(Box::new(move |keys| {
            for (value, key) in next(keys.len())?.iter().zip(keys) {
                key.push(value.is_some().into());
                value.iter().for_each(|it| put(it, key));
            }
            Ok(())
        }))
    }

    /// What gives the next so many values of a `leaf` of `group`, which is in no list.
    fn column<T: DataType>(
        &self,
        group: &RowGroupMetaData,
        leaf: usize,
    ) -> Result<impl FnMut(usize) -> Result<Values<T>> + use<T>> {
        let chunk = group.column(leaf);
        let (start, size) = guarded(|| Ok(chunk.byte_range()))?;
        if chunk.column_type() != T::get_physical_type()
            || start.saturating_add(size) > self.file.bytes()
        {
            return Err(Fault::damaged(
                "a column has another type, or lies outside it",
            ));
        }
        let held = Arc::new(Held(start, self.file.read(start..start + size)?));
        let pages =
            guarded(|| SerializedPageReader::new(held, chunk, group.num_rows() as usize, None))?;
        let mut reader = ColumnReaderImpl::<T>::new(chunk.column_descr_ptr(), Box::new(pages));
        let defined = chunk.column_descr().max_def_level();
        Ok(move |count| {
            let (mut levels, mut values) = (Vec::new(), Vec::new());
            let read =
                guarded(|| reader.read_records(count, Some(&mut levels), None, &mut values))?;
            if read.0 < count {
                return Err(Fault::damaged("a column has fewer rows than its row group"));
            }
            // A required column has no levels.
            levels.resize(count, defined);
            let mut values = values.into_iter();
            Ok(Vec::from_iter(
                levels
                    .into_iter()
                    .map(|it| (it == defined).then(|| values.next())?),
            ))
        })
    }
}

/// The sizes of the batches in which the rows of `group` are read.
fn batches(group: &RowGroupMetaData) -> impl Iterator<Item = usize> {
    let rows = group.num_rows().max(0) as usize;
    (0..rows)
        .step_by(BATCH_ROWS)
        .map(move |start| BATCH_ROWS.min(rows - start))
}

/// The bytes of a column's pages, and where in the file they start.
struct Held(u64, Bytes);

impl Length for Held {
    fn len(&self) -> u64 {
        self.0 + self.1.len() as u64
    }
}

impl ChunkReader for Held {
    type T = Reader<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(self
            .get_bytes(start, self.len().saturating_sub(start) as usize)?
            .reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        match start
            .checked_sub(self.0)
            .filter(|_| start + length as u64 <= self.len())
        {
            Some(at) => Ok(self.1.slice(at as usize..at as usize + length)),
            None => Err(ParquetError::EOF(
                "a page lies outside its column".to_owned(),
            )),
        }
    }
}
