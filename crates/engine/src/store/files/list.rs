//! Listing a folder, as S3 would list a prefix.

use std::io::{self, ErrorKind};
use std::path::Path;

use skysort_core::input::is_hidden;

use super::{describe, is_unreadable};
use crate::store::{Object, Page, Query};

pub(super) fn list(root: &Path, query: &Query) -> io::Result<Page> {
    let start = root.join(
        query
            .prefix
            .rsplit_once('/')
            .map_or("", |(folder, _)| folder),
    );
    let name_of = |path: &Path| path.strip_prefix(root).unwrap_or(path).to_owned();
    let matches = |path: &Path| {
        name_of(path)
            .as_os_str()
            .as_encoded_bytes()
            .starts_with(query.prefix.as_bytes())
    };
    // An editor's lock link, or a socket under `.git`, is no reason to refuse a folder.
    let is_no_input =
        |path: &Path| query.prefix.is_empty() && is_hidden(&name_of(path).to_string_lossy());
    let walk = walkdir::WalkDir::new(&start)
        .min_depth(1)
        .max_depth(if query.delimited { 1 } else { usize::MAX })
        .follow_links(true);
    let mut page = Page::default();
    for entry in walk.into_iter().filter_entry(|entry| matches(entry.path())) {
        let (metadata, entry) = match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
            Ok(found) => found,
            // It has gone since its folder was read, or was never there. A link that leads nowhere
            // is still an error.
            Err(error) if was_absent(&error) || error.path().is_some_and(is_no_input) => continue,
            Err(error) => {
                let cause = error
                    .io_error()
                    .map_or("its links form a loop".to_owned(), ToString::to_string);
                let path = error
                    .path()
                    .filter(|path| *path != start)
                    .map(|path| format!("{}: ", path.display()));
                return Err(io::Error::other(path.unwrap_or_default() + &cause));
            }
        };
        if !metadata.is_file() && is_no_input(entry.path()) {
            continue;
        }
        let name = name_of(entry.path()).into_os_string().into_string();
        let name =
            name.map_err(|name| io::Error::other(format!("the name {name:?} is not UTF-8")))?;
        let is_wanted = |name: &String| query.after.as_ref().is_none_or(|after| name > after);
        if metadata.is_dir() {
            page.folders
                .extend(Some(name + "/").filter(|name| query.delimited && is_wanted(name)));
        } else if is_wanted(&name) {
            page.objects.push(Object {
                unreadable: is_unreadable(entry.path()),
                ..describe(name, &metadata)?
            });
        }
    }
    Ok(page)
}

/// It goes by the error and not by a second look, since another driver may have made the path
/// meanwhile.
fn was_absent(error: &walkdir::Error) -> bool {
    error
        .io_error()
        .is_some_and(|error| error.kind() == ErrorKind::NotFound)
        && error.path().is_some_and(|path| !path.is_symlink())
}
