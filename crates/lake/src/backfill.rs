//! `append --replace`: the rows that satisfy a condition go, in the snapshot that adds the new ones.
//!
//! No old row is read, so the condition must hold of all of a file's rows or of none, as one on partitions does.

use iceberg::spec::TableMetadata;
use skysort_engine::{ErrorKind, Result};
use skysort_tables::Matching;

use crate::addition::Room;
use crate::batch::Batch;
use crate::layout::is_blank;
use crate::rewrite::{Unread, changed};
use crate::selection::Selector;
use crate::session::Session;
use crate::snapshot::{self, Draft, Listed};

const OPTION: &str = "--replace";

impl Session<'_> {
    /// `batch`, as one whose rows take the place of those that satisfy the command's condition, if it has one.
    pub async fn replacing(&self, batch: Batch) -> Result<Batch> {
        let Some(condition) = self.replaced.as_ref().filter(|_| !batch.is_probe) else {
            return Ok(batch);
        };
        // The rows of its first files would go too, and could not be appended again.
        if self.has_seen_taken {
            return Err(changed("has taken some of the new files".to_owned()));
        }
        Ok(batch.removing(self.replaced(&self.version.metadata, condition).await?.0))
    }

    /// The files of `table` whose rows satisfy `condition`, and all its contents.
    async fn replaced(
        &self,
        table: &TableMetadata,
        condition: &str,
    ) -> Result<(Unread, Vec<Listed>)> {
        let mut unread = Unread {
            condition: condition.to_owned(),
            ..Unread::default()
        };
        if is_blank(table) {
            return Ok((unread, Vec::new()));
        }
        let mut selector = Selector::new(table, OPTION, condition)?;
        let contents = snapshot::contents_with(&self.objects, table, &selector.ids()).await?;
        for file in snapshot::entries(&contents).filter(|it| it.is_data) {
            match selector.matching(file) {
                Matching::None => {}
                Matching::All => {
                    unread
                        .files
                        .insert(self.objects.locate(&file.path)?.to_string());
                    unread.rows += file.rows;
                }
                Matching::Unknown => {
                    return Err(ErrorKind::Usage.error(format!(
                        "{OPTION} takes whole partitions, and may hold of only some rows of {}. Name partitions \
                         in it. If that file is from before the table had them, run `skysort compact` first",
                        file.path
                    )));
                }
            }
        }
        Ok((unread, contents))
    }

    /// Has `draft` keep all of the table but the `unread` files of `batch`. Fails unless the new files in `room` lie
    /// where those did, and no other writer has been there since the batch was made.
    pub async fn keep_unreplaced(
        &self,
        draft: &mut Draft<'_>,
        (batch, unread): (&Batch, &Unread),
        room: &Room,
    ) -> Result<()> {
        if room.files.is_empty() {
            return Err(ErrorKind::Input.error(format!(
                "the new files have no rows to put in the place of the old ones. To remove those, run `skysort delete` and leave out {OPTION}"
            )));
        }
        let mut selector = Selector::new(&room.table, OPTION, &unread.condition)?;
        let mut strays = (room.files.iter())
            .filter(|it| selector.matching_new(room.spec_id, it) != Matching::All);
        if let Some(stray) = strays.next() {
            return Err(ErrorKind::Input.error(format!(
                "some new rows lie outside {OPTION}, such as in {}, so nothing was replaced. Widen it, or leave them \
                 out with --where",
                stray.file_path()
            )));
        }
        let (now, contents) = self.replaced(&room.table, &unread.condition).await?;
        if let Some(url) = now.files.symmetric_difference(&unread.files).next() {
            return Err(changed(format!("has added or removed {url}")));
        }
        let outgoing = self.outgoing(batch, &room.table, &contents)?;
        draft.keep_all_but(&contents, &outgoing).await.map(drop)
    }
}
