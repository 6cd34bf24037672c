//! What the surveyor of a stretch says of it, and the rules that take all the stretches to apply.

use serde::{Deserialize, Serialize};

use super::inventory::check_partitions;
use super::{
    FoundResults, InputFile, Matcher, PatternUse, Refusal, Results, Roster, Share, StoredList,
    TableLogs, possible_marker,
};

/// A stretch in which nothing is wrong by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    /// Its files.
    pub list: StoredList,
    /// What it has of each of its INPUTs.
    pub portions: Vec<Portion>,
    /// What each pattern has matched.
    pub uses: Vec<PatternUse>,
    /// The results of the parts that are INPUTs themselves.
    pub results: Results,
    /// Where results lie among its files.
    pub found: FoundResults,
    /// Its [`reread_share`](super::Sample::reread_share).
    pub reread_share: f64,
    /// How it differs from the files that it was compared with.
    pub difference: Option<String>,
    /// Those of its files that have passed the task's sieve, if that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_files: Option<Vec<InputFile>>,
}

/// What a stretch has of one INPUT.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Portion {
    /// The INPUT's number.
    pub input: usize,
    /// Its totals.
    pub share: Share,
    /// Its roster, with only the [witnesses](super::witnesses) for files.
    pub roster: Roster,
    /// What may speak against the INPUT.
    pub doubts: Doubts,
}

/// What refuses an INPUT or not, depending on its other stretches.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubts {
    /// The refusal of a folder in which no file counts.
    pub lack: Option<Refusal>,
    /// A path from the log of each table.
    pub logs: Vec<String>,
    /// The [witnesses of markers](super::marker_witnesses).
    pub markers: Vec<InputFile>,
}

impl Testimony {
    /// The witnesses of `all` the stretches of an input, and each INPUT's share, unless it is refused.
    pub fn judge(all: Vec<Self>, mut matcher: Matcher) -> Result<(Roster, Vec<Share>), Refusal> {
        let mut inputs = Vec::<Portion>::new();
        let mut results = Results::default();
        for mut testimony in all {
            matcher.add_uses(testimony.uses);
            results.append(&mut testimony.results);
            for portion in testimony.portions {
                match inputs.get_mut(portion.input) {
                    Some(input) => input.extend(portion),
                    None => inputs.push(portion),
                }
            }
        }
        for input in &inputs {
            input.doubts.settle(&input.roster, &matcher)?;
        }
        matcher.finish()?;
        let (rosters, shares) = inputs.into_iter().map(|it| (it.roster, it.share)).unzip();
        let mut roster = Roster::join(rosters)?;
        roster.results.append(&mut results);
        Ok((roster, shares))
    }
}

impl Portion {
    /// Takes in the `next` portion of the same INPUT.
    fn extend(&mut self, mut next: Self) {
        self.share.files += next.share.files;
        self.share.bytes += next.share.bytes;
        self.roster.append(&mut next.roster);
        self.doubts.logs.append(&mut next.doubts.logs);
        self.doubts.markers.append(&mut next.doubts.markers);
        // No refusal is what a folder with an empty result gets.
        let rank = |lack: &Option<Refusal>| match lack {
            Some(Refusal::Emptied(_)) => 3,
            None => 2,
            Some(Refusal::OnlySkipped { .. }) => 1,
            Some(_) => 0,
        };
        if self.share.files > 0 {
            self.doubts.lack = None;
        } else if rank(&next.doubts.lack) > rank(&self.doubts.lack) {
            self.doubts.lack = next.doubts.lack;
        }
    }
}

impl Doubts {
    /// Refuses a whole INPUT, if these doubts about it hold of its `roster`.
    pub fn settle(&self, roster: &Roster, matcher: &Matcher) -> Result<(), Refusal> {
        let folder = &roster.folder;
        if let Some(marker) = possible_marker(&self.markers, matcher) {
            return Err(Refusal::Marker(format!("{folder}{}", marker.path)));
        }
        self.lack.clone().map_or(Ok(()), Err)?;
        check_partitions(folder, &roster.files, &roster.results)?;
        let logs = self.logs.iter().map(String::as_str);
        TableLogs::find(folder.clone(), logs).check_files(&roster.files)
    }
}
