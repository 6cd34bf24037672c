//! Keeping the list of taken files from other engines' cleaners (`journal/keeping-the-taken-files.md`).
//!
//! A cleaner deletes every file in the table's folder that no snapshot lists, and expires every snapshot that no branch
//! or tag holds. So a tag holds one snapshot, on no branch, that lists the list and its volumes as files of no rows.
//! That snapshot lists no data, so it keeps no deleted row from being erased.

use iceberg::spec::{
    DataContentType, DataFileBuilder, DataFileFormat, Snapshot, Struct, TableMetadata,
};
use skysort_engine::Result;

use super::PROPERTY;
use crate::objects::Objects;
use crate::snapshot::{self, Draft};
use crate::unfit;

pub const NAME: &str = "skysort-taken";
/// A table that has this property as `false` gets no tag, for the catalogs that take none.
const IS_WANTED: &str = "skysort.taken.tag";

pub fn is_wanted(table: &TableMetadata) -> bool {
    !(table.properties().get(IS_WANTED)).is_some_and(|it| it.eq_ignore_ascii_case("false"))
}

/// The URL of the list that `snapshot` keeps, if it is one of the tag's.
pub fn list_in(snapshot: &Snapshot) -> Option<&String> {
    snapshot.summary().additional_properties.get(PROPERTY)
}

/// Whether `table` has a list that its tag does not keep, as releases up to 0.9.1 left it.
pub fn is_due(table: &TableMetadata) -> bool {
    let kept = table.snapshot_for_ref(NAME).and_then(|it| list_in(it));
    let list = table.properties().get(PROPERTY);
    is_wanted(table) && list.is_some() && kept != list
}

/// The tag's next snapshot, which keeps these `files`: each a URL and a size, and the list first.
pub async fn draft<'a>(
    objects: &'a Objects,
    table: &'a TableMetadata,
    files: &[(&str, u64)],
) -> Result<Option<Draft<'a>>> {
    if !is_wanted(table) {
        return Ok(None);
    }
    let spec = table.default_partition_spec();
    let describe = |&(url, bytes): &(&str, u64)| {
        DataFileBuilder::default()
            .content(DataContentType::Data)
            .file_path(url.to_owned())
            .file_format(DataFileFormat::Parquet)
            .partition_spec_id(spec.spec_id())
            .partition(Struct::from_iter(spec.fields().iter().map(|_| None)))
            .record_count(0)
            .file_size_in_bytes(bytes)
            .build()
            .map_err(unfit)
    };
    let mut draft = Draft::new(objects, table, snapshot::new_id());
    let described = files.iter().map(describe).collect::<Result<_>>()?;
    draft.add(spec.spec_id(), described).await?;
    draft.note(PROPERTY, files[0].0);
    Ok(Some(draft))
}
