//! A file of a few rows of another, for a decoder that takes only whole row groups.

use std::sync::Arc;

use bytes::Bytes;
use parquet::data_type::DataType;
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};

use super::leaf::{Entries, for_type};
use super::{Lookup, Stretch};
use crate::parquet::fault::guarded;
use crate::{Error, File};

impl Lookup {
    /// A file with the same name, columns and notes, and only the rows of `stretch`.
    pub fn excerpt(&self, stretch: &Stretch<'_>) -> std::result::Result<Arc<dyn File>, Error> {
        let (name, model) = (self.file.name(), self.footer.file_metadata());
        let properties = WriterProperties::builder()
            .set_created_by(model.created_by().unwrap_or_default().to_owned())
            .set_key_value_metadata(model.key_value_metadata().cloned())
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::Chunk);
        let write = || {
            let root = model.schema_descr().root_schema_ptr();
            let mut file =
                SerializedFileWriter::new(Vec::new(), root, Arc::new(properties.build()))?;
            let mut group = file.next_row_group()?;
            for (leaf, chunk) in stretch.group.columns().iter().enumerate() {
                let column = group.next_column()?.expect("it has the same leaves");
                for_type!(chunk.column_type(), copy(stretch, leaf, column))?;
            }
            group.close()?;
            file.into_inner()
        };
        let bytes = guarded(write).map_err(|fault| fault.of_file(name))?;
        Ok(Arc::new((name.to_owned(), Bytes::from(bytes))))
    }
}

fn copy<T: DataType>(
    stretch: &Stretch<'_>,
    leaf: usize,
    mut to: SerializedColumnWriter<'_>,
) -> Result<()> {
    let entries = Entries::<T>::read(stretch, leaf)?;
    let levels = [&entries.definitions, &entries.repetitions];
    let [definitions, repetitions] = levels.map(|it| (!it.is_empty()).then_some(&it[..]));
    to.typed::<T>()
        .write_batch(&entries.values, definitions, repetitions)?;
    to.close()
}
