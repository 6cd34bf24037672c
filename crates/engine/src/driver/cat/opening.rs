//! Opening a table's data files, which may lie in any bucket, and finding the rows that its delete files take from them.

use std::io;
use std::sync::Arc;

use futures::executor::block_on;
use futures::future::try_join_all;
use skysort_core::dataset::{DataFile, Dataset};
use skysort_core::table::Table;
use skysort_tables::{DeleteReader, DeletedRows};
use tokio::task::spawn_blocking;

use super::remote::Remote;
use super::{joined, of_printing};
use crate::driver::Client;
use crate::error::{ErrorKind, Result};
use crate::store::{Location, Store};

/// The most that the deletes of one run are held to. Little of it is used.
const DELETES_BYTES: u64 = 16 << 30;
/// So many threads count deleted rows, each in its own stretch of the files.
const COUNTERS: usize = 8;

/// Opens the files of one dataset, on a thread that may block.
pub(super) struct Opener {
    /// Any folder in the store that has the files.
    store: Store,
    /// The URL that the files' paths are relative to.
    folder: String,
    deletes: DeleteReader,
}

impl Opener {
    /// An opener of the files of `dataset`, which have the form `table`, through the client of `store`.
    pub fn new(store: &Store, table: &Table, dataset: &Dataset) -> Self {
        let own = store.clone();
        let deletes = (table, dataset.deletes.clone());
        let deletes = DeleteReader::new(deletes, DELETES_BYTES, move |file| {
            let remote = open(&own, &file.folder, file.pin.clone().into());
            Ok(Arc::new(remote.map_err(io::Error::other)?))
        });
        Self {
            store: store.clone(),
            folder: dataset.folder.clone(),
            deletes,
        }
    }

    /// Opens `file`, and finds its deleted rows.
    pub fn open(&mut self, file: DataFile) -> Result<(Remote, DeletedRows)> {
        let path = file.pin.path.clone();
        let remote = open(&self.store, &self.folder, file)?;
        let deleted = self.deletes.rows_of(&path, &remote, 0..u64::MAX);
        Ok((
            remote,
            deleted.map_err(|it| of_printing(it, ErrorKind::Input))?,
        ))
    }
}

/// Opens the `file` under `folder`. If no checksum covers each read, any CRC of the whole file is checked first.
fn open(store: &Store, folder: &str, mut file: DataFile) -> Result<Remote> {
    let (parent, name) = split(&format!("{folder}{}", file.pin.path))?;
    file.pin.path = name;
    let store = store.other(&parent);
    joined(block_on(tokio::spawn(async move {
        let remote = Remote::open(&store, &file).await?;
        if !remote.is_checked() {
            remote.check_whole(&file).await?;
        }
        Ok(remote)
    })))
}

/// The folder and the name of the file at `url`.
fn split(url: &str) -> Result<(Location, String)> {
    let (folder, name) = url.split_at(url.rfind('/').map_or(0, |it| it + 1));
    let folder = folder.parse().map_err(|it| ErrorKind::Input.error(it))?;
    Ok((folder, name.to_owned()))
}

impl Client {
    /// A folder in the store that has the files of a table's `dataset`, unless it has none, and the form of those files.
    pub(super) async fn store_of<'a>(
        &self,
        dataset: &'a Dataset,
    ) -> Result<Option<(Store, &'a Table)>> {
        let table = dataset.form.table().filter(|it| it.target.is_some());
        let table = table.ok_or_else(|| ErrorKind::Usage.error("these files are no table's"))?;
        let Some(first) = dataset.files().next() else {
            return Ok(None);
        };
        let (folder, _) = split(&dataset.url(first))?;
        Ok(Some((self.stores(&folder).await?.open(&folder), table)))
    }

    /// How many rows the delete files of a table's `dataset` take away from its data files.
    pub async fn count_deleted(&self, dataset: &Dataset) -> Result<u64> {
        let Some((store, table)) = self.store_of(dataset).await? else {
            return Ok(0);
        };
        // Nothing is printed, so a file need not be read whole for its CRC.
        let files = Vec::from_iter(dataset.files().map(|it| DataFile {
            crc32: None,
            ..it.clone()
        }));
        let counts = files.chunks(files.len().div_ceil(COUNTERS)).map(|files| {
            let (mut opener, files) = (Opener::new(&store, table, dataset), files.to_vec());
            let count = move |file: DataFile| {
                let rows = file.records.unwrap_or(0);
                Ok(opener.open(file)?.1.count(0..rows))
            };
            async {
                joined(spawn_blocking(|| files.into_iter().map(count).sum::<Result<u64>>()).await)
            }
        });
        Ok(try_join_all(counts).await?.into_iter().sum())
    }
}
