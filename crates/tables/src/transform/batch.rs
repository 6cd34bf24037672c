//! Judging a batch of rows by one part of the condition at a time (`journal/filters-first.md`).
//!
//! Values that are alike to the condition share a *code*, and each part is judged once for each code. The verdicts are
//! those of [`Condition::holds`], which is left the rows that may be at fault.

use std::cmp::Ordering;

use super::condition::{Test, Truth, Values};
use super::{Cell, Condition};

/// With more literals, finding where each lies among a column's values could take longer than judging them all.
const MAX_LITERALS: usize = 256;

/// What becomes of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    False,
    Unknown,
    True,
    /// It must be judged by itself.
    Doubt,
}

/// The compared columns of a batch, in the condition's order.
pub trait Columns {
    /// The code of each row's value in `column`, or none at all.
    fn codes(&self, column: usize) -> &[u32];

    /// Gives `cell` the value that `row` has in `column`, unless that is at fault.
    fn fill(&self, column: usize, row: usize, cell: &mut Cell) -> Option<()>;
}

/// Judges batches whose codes keep their meaning.
pub struct BatchJudge<'a> {
    condition: &'a mut Condition,
    /// The cell of each column.
    cells: Vec<usize>,
    /// The verdict of each simple part on each code, once that is known. The folders' checks come first.
    known: Vec<Vec<Option<Verdict>>>,
}

impl<'a> BatchJudge<'a> {
    pub fn new(condition: &'a mut Condition) -> Self {
        Self {
            cells: condition.column_cells().collect(),
            condition,
            known: Vec::new(),
        }
    }

    /// The verdicts on the `count` rows of `columns`.
    pub fn judge(&mut self, columns: &impl Columns, count: usize) -> Vec<Verdict> {
        let Condition {
            test,
            values,
            folders,
        } = &mut *self.condition;
        let mut walk = Walk {
            columns,
            cells: &self.cells,
            values,
            known: &mut self.known,
            part: 0,
        };
        let rows = Vec::from_iter(0..count as u32);
        let checks = Vec::from_iter(folders.iter().map(|folder| {
            walk.each(&[folder.cell], &rows, |values| {
                values.check_folder(folder).map(|()| Truth::True)
            })
        }));
        let mut verdicts = walk.judge(test, &rows);
        for check in checks {
            (verdicts.iter_mut().zip(check))
                .filter(|it| it.1 == Verdict::Doubt)
                .for_each(|it| *it.0 = it.1);
        }
        verdicts
    }
}

struct Walk<'a, C> {
    columns: &'a C,
    cells: &'a [usize],
    values: &'a mut Values,
    known: &'a mut Vec<Vec<Option<Verdict>>>,
    /// The number of the next simple part.
    part: usize,
}

impl<C: Columns> Walk<'_, C> {
    /// The verdict of `test` on each of these `rows`.
    fn judge(&mut self, test: &Test, rows: &[u32]) -> Vec<Verdict> {
        let judge = |values: &mut Values| values.judge(test, Truth::True);
        match test {
            Test::All(tests) => self.judge_each(tests, rows, [Verdict::False, Verdict::True]),
            Test::Any(tests) => self.judge_each(tests, rows, [Verdict::True, Verdict::False]),
            Test::Not(test) => {
                let opposites = [
                    Verdict::True,
                    Verdict::Unknown,
                    Verdict::False,
                    Verdict::Doubt,
                ];
                (self
                    .judge(test, rows)
                    .into_iter()
                    .map(|it| opposites[it as usize]))
                .collect()
            }
            Test::IsTrue(test) => {
                let known = [
                    Verdict::False,
                    Verdict::False,
                    Verdict::True,
                    Verdict::Doubt,
                ];
                (self
                    .judge(test, rows)
                    .into_iter()
                    .map(|it| known[it as usize]))
                .collect()
            }
            Test::Compare(both, _) => self.each(both, rows, judge),
            &(Test::In(cell, _) | Test::IsNull(cell) | Test::Like(cell, _)) => {
                self.each(&[cell], rows, judge)
            }
        }
    }

    /// The verdicts of `tests` together. A row that one test has found `decisive` is not put to the later ones.
    fn judge_each(
        &mut self,
        tests: &[Test],
        rows: &[u32],
        [decisive, neutral]: [Verdict; 2],
    ) -> Vec<Verdict> {
        // The rows that are open, each with its place and its verdict so far.
        let (mut open, mut places) = (
            rows.to_vec(),
            Vec::from_iter((0..rows.len() as u32).map(|it| (it, neutral))),
        );
        for test in tests {
            let mut count = 0;
            for (index, verdict) in self.judge(test, &open).into_iter().enumerate() {
                let (place, so_far) = places[index];
                let is_stronger = verdict == Verdict::Doubt || so_far == neutral;
                (open[count], places[count]) = (
                    open[index],
                    (place, if is_stronger { verdict } else { so_far }),
                );
                count += usize::from(verdict != decisive);
            }
            open.truncate(count);
            places.truncate(count);
        }
        let mut verdicts = vec![decisive; rows.len()];
        places
            .into_iter()
            .for_each(|(place, verdict)| verdicts[place as usize] = verdict);
        verdicts
    }

    /// What the next simple part, which `judge`s these `cells`, says of each of the `rows`.
    fn each(
        &mut self,
        cells: &[usize],
        rows: &[u32],
        judge: impl Fn(&mut Values) -> Result<Truth, String>,
    ) -> Vec<Verdict> {
        let own = Vec::from_iter((self.cells.iter().enumerate()).filter(|it| cells.contains(it.1)));
        let codes = match own[..] {
            [(column, _)] => self.columns.codes(column),
            _ => &[],
        };
        self.part += 1;
        self.known
            .resize_with(self.known.len().max(self.part), Vec::new);
        let (known, values, columns) = (
            &mut self.known[self.part - 1],
            &mut *self.values,
            self.columns,
        );
        let mut ask = |row: u32| {
            let filled = (own.iter()).try_for_each(|&(column, &cell)| {
                columns.fill(column, row as usize, &mut values.cells[cell])
            });
            match filled.and_then(|()| judge(values).ok()) {
                Some(Truth::False) => Verdict::False,
                Some(Truth::Unknown) => Verdict::Unknown,
                Some(Truth::True) => Verdict::True,
                None => Verdict::Doubt,
            }
        };
        let Some(&most) = codes.iter().max() else {
            return rows.iter().map(|&row| ask(row)).collect();
        };
        known.resize(known.len().max(most as usize + 1), None);
        Vec::from_iter(
            rows.iter()
                .map(|&row| *known[codes[row as usize] as usize].get_or_insert_with(|| ask(row))),
        )
    }
}

impl Condition {
    /// The places, from `least` on, at which the values of `column` come to compare otherwise with a literal, unless those
    /// are too many, or a pattern tells apart the values between them. `fill` gives a cell the value at a place, and no later place has a lesser one.
    pub fn steps(
        &mut self,
        column: usize,
        least: u64,
        fill: impl Fn(u64, &mut Cell) -> Option<()>,
    ) -> Option<Vec<u64>> {
        let cell = self.column_cells().nth(column)?;
        (!self.has_pattern_for(self.values.names[cell].as_ref()?)).then_some(())?;
        let folders = self.folders.iter().filter(|it| it.cell == cell);
        let others = self.comparisons(cell).into_iter().map(|it| it.other);
        let mut literals = Vec::from_iter(others.chain(folders.flat_map(|it| it.readings.clone())));
        literals.retain(|&it| self.values.names[it].is_none());
        (literals.len() <= MAX_LITERALS).then_some(())?;
        let mut steps = Vec::new();
        for (literal, order) in literals
            .into_iter()
            .flat_map(|it| [(it, Ordering::Equal), (it, Ordering::Greater)])
        {
            let (mut low, mut high) = (least, u64::MAX);
            while low < high {
                let middle = low.midpoint(high);
                fill(middle, &mut self.values.cells[cell])?;
                match self.values.compare([cell, literal], false) {
                    Ok(Some(own)) if own < order => low = middle + 1,
                    _ => high = middle,
                }
            }
            steps.push(low);
        }
        steps.sort_unstable();
        steps.dedup();
        Some(steps)
    }
}
