//! A survey from the driver's side: the rounds of tasks that it takes, and what their findings add up
//! to.
//!
//! The first task is the whole input. If that is too large, each of its stretches is a task, and so on.
//! If a job has pinned other lists than the stretches give, a last round compares their files.

use skysort_core::input::{
    Files, Finding, FoundResults, Refusal, Roster, Sample, Stretch, StretchTask, Survey,
    SurveyTask, Testimony, Waivers,
};

use super::{Capacity, Inputs, SurveyError, Surveyor, sample};
use crate::store::{Store, StoreError, Stores};
use crate::worker::pieces::Origin;

/// A survey that is under way.
pub(crate) struct Inquiry {
    task: SurveyTask,
    /// What one task has found that settles it.
    settled: Option<Result<Survey, Refusal>>,
    folder: String,
    /// In order, each with its testimony once that has come.
    stretches: Vec<(Stretch, Option<Testimony>)>,
    /// The one that keeps a file, if the condition has ruled out all the input.
    keeper: Option<Stretch>,
    /// How they differ from the pinned files, once they have been compared.
    difference: Option<Option<String>>,
}

impl Inquiry {
    pub fn new(task: SurveyTask) -> Self {
        Self {
            task,
            settled: None,
            folder: String::new(),
            stretches: Vec::new(),
            keeper: None,
            difference: None,
        }
    }

    /// The tasks of the next round. There are none once it can be concluded.
    pub fn tasks(&self) -> Vec<SurveyTask> {
        if self.settled.is_some() || self.difference.is_some() {
            return Vec::new();
        }
        if self.stretches.is_empty() {
            return vec![self.task.clone()];
        }
        let pinned = self.task.pinned.as_ref();
        let names = |files: &Files| files.lists().iter().map(|it| it.name.clone()).collect();
        let task = |stretch: &Stretch, compared| SurveyTask {
            pinned: None,
            stretch: Some(Box::new(StretchTask {
                stretch: stretch.clone(),
                folder: self.folder.clone(),
                pinned_lists: pinned.map(names),
                compared,
                keeps_a_file: self.keeper.as_ref() == Some(stretch),
            })),
            ..self.task.clone()
        };
        if !self.has_heard_all() {
            let unheard = self.stretches.iter().filter(|it| it.1.is_none());
            return unheard.map(|(stretch, _)| task(stretch, None)).collect();
        }
        let Some(pinned) = pinned.filter(|&pinned| *pinned != self.files()) else {
            return Vec::new();
        };
        let mut end = 0;
        let compare = |(stretch, testimony): &(Stretch, Option<Testimony>)| {
            let start = end;
            end += testimony.as_ref().map_or(0, |it| it.list.count());
            task(stretch, Some(pinned.window(start..end + 1)))
        };
        self.stretches.iter().map(compare).collect()
    }

    /// Takes in the finding of each of those tasks.
    pub fn hear(&mut self, findings: Vec<Finding>) {
        let refusals = findings.iter().filter_map(|finding| match finding {
            Finding::Refused(refusal) => Some(refusal.clone()),
            _ => None,
        });
        if let Some(refusal) = refusals.reduce(Refusal::before) {
            self.settled = Some(Err(refusal));
            return;
        }
        if self.stretches.is_empty() {
            self.stretches = vec![(Stretch::of(0..self.task.inputs.len()), None)];
        } else if self.has_heard_all() {
            self.difference = Some(self.first_difference(findings));
            return;
        }
        let mut findings = findings.into_iter();
        for (stretch, known) in std::mem::take(&mut self.stretches) {
            match known.is_none().then(|| findings.next()).flatten() {
                Some(Finding::Sound(survey)) => self.settled = Some(Ok(*survey)),
                Some(Finding::Testimony(heard)) => self.stretches.push((stretch, Some(*heard))),
                Some(Finding::Divided { folder, stretches }) => {
                    self.folder = folder;
                    (self.stretches).extend(stretches.into_iter().map(|it| (it, None)));
                }
                Some(Finding::Refused(_)) | None => self.stretches.push((stretch, known)),
            }
        }
        self.choose_keeper();
    }

    /// Has the first stretch with any bytes surveyed again, if all the files have been ruled out.
    fn choose_keeper(&mut self) {
        let is_emptied = self.has_heard_all() && self.testimonies().all(|it| it.list.bytes() == 0);
        if !is_emptied || self.keeper.is_some() || self.task.sieve.is_some() {
            return;
        }
        let has_bytes = |it: &mut Testimony| it.portions.iter().any(|it| it.share.bytes > 0);
        self.keeper = (self.stretches.iter_mut())
            .find_map(|(stretch, heard)| heard.take_if(has_bytes).map(|_| stretch.clone()));
    }

    /// Does all the tasks in this process, one after another.
    pub async fn work_through(
        &mut self,
        stores: &Stores,
        output: &Store,
        inputs: &Inputs,
        waivers: Waivers,
        capacity: Capacity,
    ) -> Result<(), StoreError> {
        while let tasks @ [_, ..] = &self.tasks()[..] {
            let mut findings = Vec::new();
            for task in tasks {
                let surveyor = Surveyor {
                    stores,
                    output,
                    inputs,
                    task,
                    waivers,
                    capacity,
                };
                findings.push(surveyor.find().await?);
            }
            self.hear(findings);
        }
        Ok(())
    }

    /// What the `findings` of the round of comparison show.
    fn first_difference(&self, findings: Vec<Finding>) -> Option<String> {
        let other_files = || format!("{} has other files than its input", self.folder);
        let of = |(finding, before): (Finding, &Testimony)| match finding {
            Finding::Testimony(now) if now.list.count() == before.list.count() => now.difference,
            // Files have come or gone between the rounds.
            _ => Some(other_files()),
        };
        let pinned_count = self.task.pinned.as_ref().map(Files::count);
        (findings.into_iter().zip(self.testimonies()).find_map(of))
            .or_else(|| (pinned_count != Some(self.files().count())).then(other_files))
    }

    fn has_heard_all(&self) -> bool {
        self.stretches.iter().all(|it| it.1.is_some())
    }

    fn testimonies(&self) -> impl Iterator<Item = &Testimony> {
        self.stretches.iter().filter_map(|it| it.1.as_ref())
    }

    fn files(&self) -> Files {
        let lists = self.testimonies().map(|it| it.list.clone());
        Files::Divided {
            stretches: self.stretches.iter().map(|it| it.0.clone()).collect(),
            lists: lists.filter(|list| list.count() > 0).collect(),
        }
    }

    /// The files that have passed its sieve, unless some surveyor has not applied that.
    pub fn into_new_files(self) -> Result<Option<Roster>, Refusal> {
        if let Some(settled) = self.settled {
            return settled.map(|_| None);
        }
        let mut all = Vec::from_iter(self.stretches.into_iter().filter_map(|it| it.1));
        let files: Option<Vec<_>> = all.iter_mut().map(|it| it.new_files.take()).collect();
        let (roster, _) = Testimony::judge(all, self.task.filter.matcher()?)?;
        Ok(files.map(|it| Roster {
            files: it.concat(),
            ..roster
        }))
    }

    /// The survey. That of a divided input still takes a sample, from its witnesses.
    pub async fn conclude(self, stores: &Stores, waivers: Waivers) -> Result<Survey, SurveyError> {
        if let Some(settled) = self.settled {
            return Ok(settled?);
        }
        let files = self.files();
        let reread = |it: &Testimony| it.reread_share * it.list.bytes() as f64;
        let reread_bytes: f64 = self.testimonies().map(reread).sum();
        let reread_share = reread_bytes / files.bytes().max(1) as f64;
        let mut results = FoundResults::default();
        self.testimonies()
            .for_each(|it| results.append(it.found.clone()));
        let all = self.stretches.into_iter().filter_map(|it| it.1).collect();
        let (roster, shares) = Testimony::judge(all, self.task.filter.matcher()?)?;
        let origin = Origin::new(stores, &roster.folder)?;
        let (layout, table) = (&self.task.layout, self.task.table.as_ref());
        let ruled_out = Box::pin(super::RuledOut::among(&origin, &roster, table)).await?;
        let mut sample =
            sample::examine(&origin, (&roster, &ruled_out), layout, table, waivers).await?;
        let difference = self.difference.flatten();
        let results = results.judged(&roster.results, &mut sample);
        Ok(Survey {
            largest: roster.largest().cloned(),
            folder: roster.folder,
            files: (self.task.pinned.filter(|_| difference.is_none())).unwrap_or(files),
            difference,
            shares,
            results,
            skipped: roster.skipped,
            sample: Sample {
                reread_share,
                ..sample
            },
        })
    }
}
