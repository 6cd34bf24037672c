//! Finding the columns that options name, among those that a sample has.

use skysort_core::table::{KeyRequest, Request, Table, find_columns, is_same_name};
use skysort_core::word;

use super::{Condition, Projection};
use crate::text::fault::list;
use crate::{Listing, parquet};

/// A split tells with one word which unseen columns it has found. At least two bits are left for kinds of values.
const MAX_UNSEEN: usize = u64::BITS as usize - 2;

/// Each dot in a name doubles its [namesakes](Namesake), so later ones are taken for a part of the last word.
const MAX_DOTS: usize = 8;

/// The columns of a sample.
pub struct Known {
    /// Their names, each after those of the objects that it is in.
    pub paths: Vec<Vec<String>>,
    /// Whether the sample is all of the input, so that no other column can turn up.
    pub is_whole: bool,
    /// Whether a key needs no type even if it is not among them.
    pub trusts_keys: bool,
    /// Whether `--type` makes a column that no row has, as it does in JSON that joins a table.
    pub takes_types: bool,
}

/// The names of all the columns in the edits of `request`.
pub fn edited(request: &Request) -> Result<Vec<String>, String> {
    let edits = &request.edits;
    let mut names = [&edits.select[..], &edits.drop].concat();
    if let Some(text) = &edits.condition {
        names.extend(
            Condition::parse(text)?
                .columns()
                .map(|(name, _)| name.clone()),
        );
    }
    Ok(names)
}

/// The names of all the columns in `request`.
pub fn all(request: &Request) -> Result<Vec<String>, String> {
    let keys = request.keys.iter().map(|key| key.name.clone());
    let typed = request.types.iter().map(|given| given.name.clone());
    Ok(keys.chain(typed).chain(edited(request)?).collect())
}

/// A name that no top-level column may have, since the sample lacked it and it would have changed the job.
#[derive(Clone)]
pub struct Rival {
    name: String,
    /// Whether it is that of a period's folders, and not a nested field's.
    is_partition: bool,
}

impl Rival {
    /// Those of `table`.
    pub fn all(table: &Table) -> Vec<Self> {
        let kept = Projection::of(table);
        let nested = table
            .paths
            .iter()
            .filter(|(name, path)| path.len() > 1 && !table.schema.excused.contains(name));
        let periods = table
            .asked_partitions()
            .filter(|it| it.period.is_some() && kept.member(it.name.as_bytes()).is_some());
        let all = nested
            .map(|it| (it.0, false))
            .chain(periods.map(|it| (&it.name, true)));
        let all = all.filter(|_| !table.is_result);
        Vec::from_iter(all.map(|(name, is_partition)| Self {
            name: name.clone(),
            is_partition,
        }))
    }

    /// Whether a top-level `column` is it.
    pub fn is(&self, column: &str) -> bool {
        self.name == column || self.is_partition && is_same_name(&self.name, column)
    }

    /// Fails if any of `table` is among the top-level `columns` of a file.
    pub fn check<'a>(
        table: &Table,
        mut columns: impl Iterator<Item = &'a str>,
    ) -> Result<(), String> {
        let all = Self::all(table);
        let found = columns.find_map(|column| all.iter().find(|it| it.is(column)));
        found.map_or(Ok(()), |it| Err(it.fault()))
    }

    #[cold]
    pub fn fault(&self) -> String {
        let name = &self.name;
        match self.is_partition {
            true => format!(
                "the input has a column `{name}`, which folders of that name would hide. Give \
                 --partition-by another name, or pass --drop {}",
                word!("{name}")
            ),
            false => format!(
                "`{name}` was taken for a nested field, since the sample had no column of that very name, and \
                 here is one. Rename it, or name a file that starts with such a row as the first INPUT"
            ),
        }
    }
}

/// Another field that has the name which an option has given a column, as the nested `a.b` has that of the column `a.b`.
pub struct Namesake {
    /// The path of the column that was meant.
    meant: Vec<String>,
    /// Those of the other fields.
    paths: Vec<Vec<String>>,
    is_only_selected: bool,
}

impl Namesake {
    /// The path of the nested field that has the name of the column at `path`, if there can be one.
    pub fn path_of(path: &[String]) -> Option<Vec<String>> {
        match path {
            [name] if name.contains('.') => Some(name.split('.').map(str::to_owned).collect()),
            _ => None,
        }
    }

    /// Those of the keys of `table`, of its `compared` columns, and of the selected ones unless it keeps both forms.
    pub fn all(table: &Table, compared: &[String]) -> Vec<Self> {
        let kept = Projection::of(table);
        let read = table.keys.iter().map(|it| &it.name).chain(compared);
        let read = read.filter_map(|it| Self::of(table, it, |_| true));
        let selected = (table.edits.select.iter())
            .filter_map(|it| Self::of(table, it, |path| !kept.keeps(path)));
        let selected = selected.map(|it| Self {
            is_only_selected: true,
            ..it
        });
        read.chain(selected).collect()
    }

    /// That of the column `name` of `table`, if any of the other paths that spell it is `wanted`. The one of a single
    /// name is left to [`Rival`].
    pub fn of(table: &Table, name: &String, wanted: impl Fn(&[String]) -> bool) -> Option<Self> {
        let meant = table.path(name);
        let whole = meant.join(".");
        let mut words = whole.splitn(MAX_DOTS + 1, '.');
        let mut paths = vec![vec![words.next()?.to_owned()]];
        for word in words {
            let mut joined = paths.clone();
            (joined.iter_mut().flat_map(|it| it.last_mut()))
                .for_each(|last| *last = format!("{last}.{word}"));
            paths.iter_mut().for_each(|it| it.push(word.to_owned()));
            paths.append(&mut joined);
        }
        paths.retain(|it| it.len() > 1 && it != meant && wanted(it));
        (!table.is_result && !paths.is_empty()).then(|| Self {
            meant: meant.to_vec(),
            paths,
            is_only_selected: false,
        })
    }

    /// Fails if a row or a file `has` another field and not the column, since its value would pass for a null.
    #[inline]
    pub fn check(&self, has: impl Fn(&[String]) -> bool) -> Result<(), String> {
        if has(&self.meant) {
            return Ok(());
        }
        let Some(path) = self.paths.iter().find(|it| has(it)) else {
            return Ok(());
        };
        let name = path.join(".");
        let way = match self.is_only_selected {
            true => format!("To keep both, name `{}` in --select too", path[0]),
            false => "Write all the rows in one of the two forms".to_owned(),
        };
        if self.meant.len() > 1 {
            return Err(format!(
                "`{name}` is nested as {path:?} here, and as {:?} in other rows. {way}",
                self.meant
            ));
        }
        Err(format!(
            "`{name}` is a nested field here, and other rows have a column of that very name. {way}"
        ))
    }
}

impl Known {
    /// Adds the columns that `request` names, and that its target or the other kind of file in `listing` has.
    pub fn with_others(mut self, request: &Request, listing: &Listing) -> Result<Self, String> {
        let wanted = all(request)?;
        let mut others =
            parquet::paths_in_target(request.target.as_deref()).map_err(|it| it.to_string())?;
        let has_splices = request.target.iter().any(|it| it.has_places());
        others.extend(has_splices.then(|| vec![skysort_core::table::Splice::LEVEL.to_owned()]));
        if let Some(table) = &listing.beside {
            let named = table
                .keys
                .iter()
                .map(|it| it.name.clone())
                .chain(edited(request)?);
            let seen = named.filter(|name| !table.schema.unseen.contains(name));
            others.extend(seen.map(|name| table.path(&name).to_vec()));
        }
        let typed = request
            .types
            .iter()
            .filter(|it| self.takes_types && !it.name.contains('.'));
        others.extend(typed.map(|it| vec![it.name.clone()]));
        for path in others {
            let is_it = |own: &Vec<String>| {
                own.len() == path.len() && own.iter().zip(&path).all(|(a, b)| is_same_name(a, b))
            };
            if wanted.iter().any(|it| is_same_name(it, &path.join(".")))
                && !self.paths.iter().any(is_it)
            {
                self.paths.push(path);
            }
        }
        // The files that are only searched may be from before any of the columns.
        for name in (wanted.iter()).filter(|_| request.target.iter().any(|it| it.is_search)) {
            if self.find(name)?.is_none() {
                self.paths
                    .push(name.split('.').map(str::to_owned).collect());
            }
        }
        Ok(self)
    }

    /// The one that is `wanted`. A column of that very name wins over a path, and the exact spelling over
    /// another case.
    pub fn find(&self, wanted: &str) -> Result<Option<&Vec<String>>, String> {
        let names = self.names();
        let mut found = find_columns(&names, wanted);
        let least_depth = found.iter().map(|&it| self.paths[it].len()).min();
        found.retain(|&it| Some(self.paths[it].len()) == least_depth);
        if found.len() < 2 {
            return Ok(found.first().map(|&it| &self.paths[it]));
        }
        let same = Vec::from_iter(found.iter().map(|&it| names[it].clone()));
        let advice = match same.iter().all(|name| *name == same[0]) {
            true => "Rename one: spaces around a name do not count",
            false => "Spell it exactly, or rename one",
        };
        Err(format!(
            "`{wanted}` could be any of the columns {}. {advice}",
            list(&same)
        ))
    }

    fn names(&self) -> Vec<String> {
        self.paths.iter().map(|path| path.join(".")).collect()
    }

    /// The fault of an option that names no column.
    pub fn missing(&self, wanted: &str) -> String {
        let way = match self.takes_types && !wanted.contains('.') {
            true => format!(
                ". If later files will have it, give it its type, as in --type {}",
                word!("{wanted}=int64")
            ),
            false => String::new(),
        };
        format!(
            "no column is named `{wanted}`. The columns are {}{way}",
            list(&self.names())
        )
    }

    /// Notes in `table` where the column of its next `key` is, and returns its name as the input spells it.
    pub fn name_key(&self, table: &mut Table, key: &KeyRequest) -> Result<String, String> {
        let found = self.find(&key.name)?;
        let may_be_unseen = self.is_whole || self.trusts_keys || key.key_type.is_some();
        if found.is_none() && !may_be_unseen {
            return Err(format!(
                "{}. If only rows after the sample have it, give its type, as in {} {}",
                self.missing(&key.name),
                table.option_of(table.keys.len()),
                word!("{}:text", key.name)
            ));
        }
        let name = found.map_or(key.name.clone(), |path| path.join("."));
        self.pin(table, &name).map(|()| name)
    }

    /// Gives `table`, which has its keys, the edits of `request`, and notes where their columns are.
    pub fn name_edits(&self, table: &mut Table, request: &Request) -> Result<(), String> {
        let names = edited(request)?;
        let dropped = request.target.iter().flat_map(|it| &it.dropped);
        let has_one_use = |name: &&String| names.iter().filter(|it| it == name).count() == 1;
        table.schema.excused = dropped.filter(has_one_use).cloned().collect();
        names.iter().try_for_each(|name| self.pin(table, name))?;
        table.edits.clone_from(&request.edits);
        let kept = Projection::of(table);
        for key in &table.keys {
            if !kept.keeps(table.path(&key.name)) {
                return Err(format!(
                    "`{}` is a key, so the result must have it. Name it in --select, and not in --drop",
                    key.name
                ));
            }
        }
        Rival::check(table, self.paths.iter().map(|it| it[0].as_str()))?;
        self.check_twins(table)
    }

    /// Refuses to keep or drop a column whose twin in another case would go with it.
    fn check_twins(&self, table: &Table) -> Result<(), String> {
        let named = Vec::from_iter(
            (table.edits.select.iter().chain(&table.edits.drop)).map(|it| table.path(it)),
        );
        let fold = |path: &[String]| Vec::from_iter(path.iter().map(|it| it.to_lowercase()));
        let folded = Vec::from_iter(named.iter().map(|it| fold(it)));
        let is_twin =
            |path: &&Vec<String>| !named.contains(&&path[..]) && folded.contains(&fold(path));
        match self.paths.iter().find(is_twin) {
            Some(twin) => Err(format!(
                "--select and --drop ignore case, so they would take `{}` for another column. Name both in \
                 --select, and the one to leave out in --drop too",
                twin.join(".")
            )),
            None => Ok(()),
        }
    }

    fn pin(&self, table: &mut Table, name: &String) -> Result<(), String> {
        let path = match self.find(name)? {
            Some(path) => path.clone(),
            None if self.is_whole && !table.schema.excused.contains(name)
                || table.schema.unseen.len() == MAX_UNSEEN =>
            {
                return Err(self.missing(name));
            }
            None => {
                // Without a record to look at, the user's word stands.
                if !self.paths.is_empty() && !table.schema.unseen.contains(name) {
                    table.schema.unseen.push(name.clone());
                }
                match table.dialect {
                    Some(_) => vec![name.clone()],
                    None => name.split('.').map(str::to_owned).collect(),
                }
            }
        };
        if path != std::slice::from_ref(name) {
            table.paths.insert(name.clone(), path);
        }
        Ok(())
    }
}
