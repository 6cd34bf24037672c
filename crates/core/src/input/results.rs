//! The earlier results among the INPUTs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::file::split_name;
use super::{InputFile, Refusal};
use crate::formats::manifest::Manifest;
use crate::names::{MANIFEST, PART, split_edition, without_extension};
use crate::records::Layout;

/// The manifests of results, without their lists of files, by the job in their parts' names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Results {
    by_job: BTreeMap<String, Manifest>,
    /// That of the first result that has no parts.
    pub empty: Option<Box<Manifest>>,
}

impl Results {
    /// Takes in the result that has `manifest`.
    pub fn add(&mut self, mut manifest: Manifest) {
        let files = std::mem::take(&mut manifest.files);
        if let Some(job) = files
            .first()
            .and_then(|file| job_of_part(split_name(&file.path).1))
        {
            self.by_job.insert(job.to_owned(), manifest);
        } else if files.is_empty() {
            self.empty.get_or_insert(Box::new(manifest));
        }
    }

    /// Takes `files` as input of `layout`, if `manifest` lists the name that comes with each: its
    /// own, or that of the file that it links to. Each also comes with the URL of its folder.
    pub fn name_parts(
        &mut self,
        files: Vec<(String, &str, &mut InputFile)>,
        manifest: Manifest,
        layout: &Layout,
    ) -> Result<(), Refusal> {
        for (name, folder, file) in files {
            let listed = manifest.file(&name).ok_or_else(|| Refusal::Uncommitted {
                folder: folder.to_owned(),
                name: file.path.clone(),
            })?;
            check_record_size(folder, &manifest, layout)?;
            file.check_size(folder, listed)?;
            file.take_as_part(&manifest, listed, layout);
        }
        self.add(manifest);
        Ok(())
    }

    /// The manifest of the result of which `file` is a part.
    pub fn of(&self, file: &InputFile) -> Option<&Manifest> {
        self.by_job
            .get(job_of_part(split_name(&file.table_path()).1)?)
    }

    /// The 12 digits of each result's job, and its manifest.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Manifest)> {
        self.by_job
            .iter()
            .map(|(job, manifest)| (&job[..], manifest))
    }

    /// Takes in all of the `other`s.
    pub fn append(&mut self, other: &mut Self) {
        self.by_job.append(&mut other.by_job);
        self.empty = self.empty.take().or(other.empty.take());
    }
}

/// Whether `name` has the form that [`Series::Parts`](crate::names::Series::Parts) gives, for any
/// job.
pub fn is_part(name: &str) -> bool {
    job_of_part(name).is_some()
}

/// The job in the name of the file at `path`, if it is named as a part.
pub fn job_of(path: &str) -> Option<&str> {
    job_of_part(path.rsplit('/').next()?)
}

/// The 12 digits of the job in `name`, if it is that of a part.
pub fn job_of_part(name: &str) -> Option<&str> {
    let (job, cell) = without_extension(name.strip_prefix(PART)?)?.split_once('-')?;
    let cell = split_edition(cell).0;
    let is_job = job.len() == 12 && hex::decode(job).is_ok();
    (is_job && cell.len() >= 8 && cell.parse::<u32>().is_ok()).then_some(job)
}

/// Refuses the result at `url` if its `manifest` and `layout` have records of different fixed sizes.
pub(super) fn check_record_size(
    url: &str,
    manifest: &Manifest,
    layout: &Layout,
) -> Result<(), Refusal> {
    let are_fixed = manifest.form.layout().is_fixed() && layout.is_fixed();
    if are_fixed && manifest.form.layout().record_size() != layout.record_size() {
        return Err(Refusal::RecordSize {
            manifest: format!("{url}{MANIFEST}"),
            found: manifest.form.layout().record_size(),
            wanted: layout.record_size(),
        });
    }
    Ok(())
}
