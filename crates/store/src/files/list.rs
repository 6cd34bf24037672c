//! Listing a folder, as S3 would list a prefix.

use std::io::{self, ErrorKind};
use std::path::Path;

use skysort_core::input::{Obstacle, is_hidden, is_log_folder};

use super::{describe, is_unreadable};
use crate::{Object, Page, Query};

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
    let is_no_input = |path: &Path| {
        query.prefix.is_empty() && is_hidden(&format!("{}/", name_of(path).display()))
    };
    let is_log =
        |path: &Path| is_log_folder(&path.file_name().unwrap_or_default().to_string_lossy());
    // Whoever lists a whole folder decides which of its entries matter. Under a prefix, all do.
    let obstacle = |path: &Path, cause: String, may_be_folder| {
        if !query.prefix.is_empty() {
            return Err(io::Error::other(format!("{}: {cause}", path.display())));
        }
        Ok(Object {
            path: name_of(path).to_string_lossy().into_owned(),
            unreadable: Some(Obstacle {
                cause,
                may_be_folder,
            }),
            ..Object::default()
        })
    };
    let walk = walkdir::WalkDir::new(&start)
        .min_depth(1)
        .max_depth(if query.delimited { 1 } else { usize::MAX })
        .follow_links(true);
    let mut page = Page::default();
    for entry in walk.into_iter().filter_entry(|entry| matches(entry.path())) {
        let (metadata, entry) = match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
            Ok(found) => found,
            // It has gone since its folder was read, or was never there. A link that leads nowhere
            // is still there.
            Err(error) if was_absent(&error) => continue,
            Err(error) => {
                let cause = error
                    .io_error()
                    .map_or("its links form a loop".to_owned(), ToString::to_string);
                match error.path().filter(|path| *path != start) {
                    Some(path) if is_no_input(path) && !is_log(path) => {}
                    Some(path) => page.objects.push(obstacle(path, cause, true)?),
                    None => return Err(io::Error::other(cause)),
                }
                continue;
            }
        };
        let name = name_of(entry.path()).into_os_string().into_string();
        if (!metadata.is_file() || name.is_err()) && is_no_input(entry.path()) {
            continue;
        }
        let name = match name {
            Ok(name) if metadata.is_file() || metadata.is_dir() => name,
            // The files in it are listed, each with such a name.
            Err(_) if metadata.is_dir() => continue,
            other => {
                let cause = match other {
                    Ok(_) => "it is a pipe, socket or device, and not a file",
                    Err(_) => "its name is not UTF-8",
                };
                page.objects
                    .push(obstacle(entry.path(), cause.to_owned(), false)?);
                continue;
            }
        };
        let is_wanted = |name: &String| query.after.as_ref().is_none_or(|after| name > after);
        if metadata.is_dir() {
            page.folders
                .extend(Some(name + "/").filter(|name| query.delimited && is_wanted(name)));
        } else if is_wanted(&name) {
            page.objects.push(Object {
                unreadable: is_unreadable(entry.path()).then(|| Obstacle {
                    cause: "permission denied".to_owned(),
                    may_be_folder: false,
                }),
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
