//! Knowing taken files again once a link in INPUT's own path leads elsewhere.
//!
//! Files are noted by their real paths, so the table also notes where each such link led. A link may follow its folder to
//! another disk, or move on to next week's folder, whose files have the same names. Their bytes tell which.

use std::collections::HashSet;
use std::path::{Path, PathBuf, absolute};

use skysort_core::input::taken::{Link, Marks};
use skysort_core::input::{Refusal, Roster};
use skysort_engine::Result;

use super::{local_crc, urls};

/// The links to folders in the paths of these `inputs`, as the user has written them.
pub fn links_in(inputs: &[String]) -> Vec<Link> {
    // Only the shell knows through which links the working directory was reached.
    let here = std::env::var_os("PWD").map(PathBuf::from);
    let here = here.filter(|it| real_folder(it) == real_folder(".".as_ref()));
    let here = here.unwrap_or_default();
    let local = inputs.iter().filter(|it| !it.starts_with("s3://"));
    let paths = Vec::from_iter(local.filter_map(|it| absolute(here.join(it)).ok()));
    // With a slash at its end, a link is followed.
    let steps = paths.iter().flat_map(|it| it.ancestors());
    let links = steps
        .map(|it| it.components().as_path())
        .filter(|it| it.is_symlink());
    Vec::from_iter(links.filter_map(|link| {
        Some(Link {
            path: link.to_str()?.to_owned(),
            folder: real_folder(link)?,
        })
    }))
}

fn real_folder(path: &Path) -> Option<String> {
    let real = path.canonicalize().ok().filter(|it| it.is_dir())?;
    Some(real.join("").to_str()?.to_owned())
}

/// Leaves out of the `new` files those that were `taken` where `link` then led, if that folder has moved. It has if most
/// of the bytes under the same names are the same. Then it fails if any are not.
pub async fn leave_out_moved(link: &Link, taken: &Marks, new: &mut Roster) -> Result<()> {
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
        return Ok(());
    };
    let namesake =
        |url: &str| taken.get_key_value(&format!("{}{}", link.folder, url.strip_prefix(&now)?));
    // An earlier run has found that it is another folder.
    let mut in_folder = taken
        .range(now.clone()..)
        .take_while(|it| it.0.starts_with(&now));
    if in_folder.any(|(url, _)| namesake(url).is_some()) {
        return Ok(());
    }
    let (mut same, mut same_bytes) = (HashSet::new(), 0);
    let (mut changed, mut changed_bytes) = (None, 0);
    for (url, file) in urls(new) {
        let Some((earlier, mark)) = namesake(&url) else {
            continue;
        };
        if mark.bytes == file.bytes && mark.crc64 == Some(local_crc(url.clone()).await?) {
            same.insert(file.path.clone());
            same_bytes += file.bytes;
        } else {
            changed.get_or_insert(format!("{url}, which {} had as {earlier},", link.path));
            changed_bytes += file.bytes;
        }
    }
    if same_bytes > changed_bytes {
        changed.map_or(Ok(()), |it| Err(Refusal::ChangedSinceTaken(it)))?;
        new.files.retain(|it| !same.contains(&it.path));
    }
    Ok(())
}
