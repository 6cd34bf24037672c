//! Knowing taken files again once a link in INPUT's own path leads elsewhere.
//!
//! Files are noted by their real paths, so the table also notes where each such link led. A link may follow its folder to
//! another disk, or move on to next week's folder, which may have some of the same names and even bytes.

use std::path::{Path, PathBuf, absolute};

use skysort_core::input::Roster;
use skysort_core::input::taken::{Link, Mark, Marks};
use skysort_engine::{ErrorKind, Result};

use super::{Taken, local_crc, urls};

impl Taken {
    /// Learns of the links in these `inputs`, as the user has written them, and of the files that have moved with those.
    /// Its next commit notes both. Fails if it cannot tell whether some `listed` files have.
    pub async fn follow_links(&mut self, inputs: &[String], listed: &Roster) -> Result<()> {
        let paths = as_named(inputs);
        let is_named = |link: &&Link| paths.iter().any(|it| it.starts_with(&link.path));
        for link in self.list.links.iter().filter(is_named) {
            let moved = moved_files(link, &self.files, listed).await?;
            (self.moved).extend(moved.map_err(|why| ErrorKind::Input.error(why))?);
        }
        self.files.extend(self.moved.clone());
        // With a slash at its end, a link is followed.
        let steps =
            (paths.iter().flat_map(|it| it.ancestors())).map(|it| it.components().as_path());
        self.links = Vec::from_iter(steps.filter(|it| it.is_symlink()).filter_map(|link| {
            Some(Link {
                path: link.to_str()?.to_owned(),
                folder: real_folder(link)?,
            })
        }));
        Ok(())
    }
}

/// The absolute paths of the local `inputs`, with their links.
fn as_named(inputs: &[String]) -> Vec<PathBuf> {
    // Only the shell knows through which links the working directory was reached.
    let here = std::env::var_os("PWD").map(PathBuf::from);
    let here = here.filter(|it| real_folder(it) == real_folder(".".as_ref()));
    let here = here.unwrap_or_default();
    let local = inputs.iter().filter(|it| !it.starts_with("s3://"));
    Vec::from_iter(local.filter_map(|it| absolute(here.join(it)).ok()))
}

fn real_folder(path: &Path) -> Option<String> {
    let real = path.canonicalize().ok().filter(|it| it.is_dir())?;
    Some(real.join("").to_str()?.to_owned())
}

/// The files that were `taken` where `link` then led, by their present paths, if that folder has moved, or why
/// that is in doubt.
async fn moved_files(link: &Link, taken: &Marks, listed: &Roster) -> Result<Result<Marks, String>> {
    // The same bytes are other rows in a folder that gives them other values.
    let values = |folder: &str| {
        Vec::from_iter(
            folder
                .split('/')
                .filter(|it| it.contains('='))
                .map(str::to_owned),
        )
    };
    let has_changed = |now: &String| *now != link.folder && values(now) == values(&link.folder);
    let Some(now) = real_folder(link.path.as_ref()).filter(has_changed) else {
        return Ok(Ok(Marks::new()));
    };
    let earlier = (taken.range(link.folder.clone()..)).map_while(|(old, mark)| {
        Some((
            old,
            format!("{now}{}", old.strip_prefix(&link.folder)?),
            mark,
        ))
    });
    // A file that has been noted as moved has kept its mark. Any other namesake was taken as one of another folder.
    let is_another =
        |new: &String, mark: &Mark| taken.get(new).is_some_and(|it| it.etag != mark.etag);
    if earlier.clone().any(|(_, new, mark)| is_another(&new, mark)) {
        return Ok(Ok(Marks::new()));
    }
    let (mut same, mut changed) = (Marks::new(), Marks::new());
    let (mut known_bytes, mut is_whole) = (0, true);
    for (old, new, mark) in earlier {
        if taken.contains_key(&new) {
            known_bytes += mark.bytes;
            continue;
        }
        let bytes = Path::new(&new)
            .metadata()
            .ok()
            .filter(|it| it.is_file())
            .map(|it| it.len());
        if bytes == Some(mark.bytes) && mark.crc64 == Some(local_crc(new.clone()).await?) {
            same.insert(new, mark.clone());
        } else if Path::new(old).exists() {
            // The two folders differ, so neither is the other's copy.
            return Ok(Ok(Marks::new()));
        } else if bytes.is_some() {
            changed.insert(new, mark.clone());
        } else {
            is_whole = false;
        }
    }
    let [same_bytes, changed_bytes] =
        [&same, &changed].map(|it| it.values().map(|it| it.bytes).sum::<u64>());
    let same_bytes = same_bytes + known_bytes;
    if changed.is_empty() && is_whole {
        return Ok(Ok(same));
    }
    let is_namesake = |url: &String| same.contains_key(url) || changed.contains_key(url);
    match urls(listed).find(|(url, _)| same_bytes > changed_bytes && is_namesake(url)) {
        Some((url, _)) => Ok(Err(format!(
            "{} led to {} when the table took its files, and {now} has only some of those as they were. If that folder has \
             moved, delete or --exclude the files that were taken, such as {url}. If this is another, name it as INPUT",
            link.path, link.folder
        ))),
        None => Ok(Ok(Marks::new())),
    }
}
