//! Which fields `--select` and `--drop` leave.

use skysort_core::table::Description;

use crate::text::json::is_spelling_of;

/// What is kept of a row, or of an object or a struct inside it.
#[derive(Clone, Debug)]
pub struct Projection {
    /// Whether it keeps the members that it does not name, and so their order.
    keeps_others: bool,
    /// What is kept of each member that it names.
    members: Vec<(String, Option<Projection>)>,
}

static WHOLE: Projection = Projection::new(true);

/// The paths that `name` can stand for. Each dot may lead into an object, or be part of a member's name, and rows may
/// differ in that.
fn paths_of(name: &str) -> impl Iterator<Item = Vec<String>> {
    /// Each dot doubles the paths, so any further ones are all read as the last of these is.
    const MAX_FREE_DOTS: usize = 10;
    let dots = name.matches('.').count().min(MAX_FREE_DOTS);
    (0..1u32 << dots).map(move |leading_dots| {
        let mut parts = name.split('.');
        let mut path = Vec::from_iter(parts.next().map(str::to_owned));
        for (dot, part) in parts.enumerate() {
            let leads_in = leading_dots & (1 << dot.min(dots - 1)) != 0;
            match path.last_mut().filter(|_| !leads_in) {
                Some(last) => last.extend([".", part]),
                None => path.push(part.to_owned()),
            }
        }
        path
    })
}

impl Projection {
    const fn new(keeps_others: bool) -> Self {
        Self {
            keeps_others,
            members: Vec::new(),
        }
    }

    /// That of the rows of `table`.
    pub fn of(table: &Description) -> Self {
        let mut root = Self::new(table.edits.select.is_empty());
        (table.edits.select.iter()).for_each(|name| root.select(table.path(name)));
        for name in &table.edits.drop {
            root.leave_out(table.path(name));
            paths_of(name).for_each(|path| root.leave_out(&path));
        }
        root
    }

    fn select(&mut self, path: &[String]) {
        match path {
            _ if self.keeps_others => {}
            [] => *self = WHOLE.clone(),
            [name, rest @ ..] => (self.entry(name).get_or_insert(Self::new(false))).select(rest),
        }
    }

    fn leave_out(&mut self, path: &[String]) {
        match path {
            [] => {}
            [name] => *self.entry(name) = None,
            [name, rest @ ..] => self
                .entry(name)
                .iter_mut()
                .for_each(|it| it.leave_out(rest)),
        }
    }

    fn entry(&mut self, name: &str) -> &mut Option<Self> {
        let known = self.members.iter().position(|(own, _)| own == name);
        let index = known.unwrap_or_else(|| {
            (self.members).push((name.to_owned(), self.keeps_others.then(|| WHOLE.clone())));
            self.members.len() - 1
        });
        &mut self.members[index].1
    }

    /// Whether all is kept.
    pub fn is_whole(&self) -> bool {
        self.keeps_others && self.members.is_empty()
    }

    /// Whether anything is kept of the field at `path`.
    pub fn keeps(&self, path: &[String]) -> bool {
        let inner = |outer, name: &String| Some(Self::member(outer, name.as_bytes())?.1);
        path.iter().try_fold(self, inner).is_some()
    }

    /// Whether a value that has no members is kept.
    pub fn keeps_single_values(&self) -> bool {
        self.keeps_others
    }

    /// The rank and the name of each member that is kept because it was selected.
    pub fn selected(&self) -> impl Iterator<Item = (usize, &str)> {
        let named = self
            .members
            .iter()
            .enumerate()
            .filter(|_| !self.keeps_others);
        named.filter_map(|(rank, (name, kept))| kept.as_ref().map(|_| (rank, name.as_str())))
    }

    /// The rank in the result of the member `name`, which may be in another case, and what is kept of it.
    #[inline]
    pub fn member(&self, name: &[u8]) -> Option<(usize, &Self)> {
        let is_respelt = |own: &String| is_spelling_of(name, own);
        let exact = self
            .members
            .iter()
            .position(|(own, _)| own.as_bytes() == name);
        match exact.or_else(|| self.members.iter().position(|(own, _)| is_respelt(own))) {
            Some(index) => Some((
                if self.keeps_others { 0 } else { index },
                self.members[index].1.as_ref()?,
            )),
            None => self.keeps_others.then_some((0, &WHOLE)),
        }
    }

    /// The numbers of the members with these `names` that are kept, in the result's order, and what is
    /// kept of each.
    pub fn arrange<'a>(&self, names: impl Iterator<Item = &'a str>) -> Vec<(usize, &Self)> {
        let kept = names
            .enumerate()
            .filter_map(|(index, name)| Some((index, self.member(name.as_bytes())?)));
        let mut kept = Vec::from_iter(kept);
        kept.sort_by_key(|&(_, (rank, _))| rank);
        kept.into_iter()
            .map(|(index, (_, inner))| (index, inner))
            .collect()
    }
}
