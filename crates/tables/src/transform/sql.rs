//! From the SQL of `--where` to a [`Condition`].

use std::cmp::Ordering;

use regex::bytes::{Regex, RegexBuilder};
use sqlparser::ast::{
    BinaryOperator, DataType, Expr, FunctionArguments, Ident, InTarget, UnaryOperator, Value,
};
use sqlparser::dialect::GenericDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Tokenizer};

use super::condition::{Condition, Test, Values};
use super::{Cell, Kind};

/// A chain of operators is a tree as deep as it is long, and the stack must hold that.
const MAX_OPERATORS: usize = 1_000;

/// The condition that is written as `text`. An error reads on from the option's name.
pub(super) fn parse(text: &str) -> Result<Condition, String> {
    let unreadable = |error: ParserError| match error {
        ParserError::TokenizerError(what) | ParserError::ParserError(what) => {
            format!("cannot be read: {what}")
        }
        ParserError::RecursionLimitExceeded => "is nested too deep".to_owned(),
    };
    let tokens = Tokenizer::new(&GenericDialect {}, text).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| unreadable(error.into()))?;
    // Before a dot, a word such as `user` can only be a name.
    for at in 1..tokens.len() {
        if tokens[at].token == Token::Period
            && let Token::Word(word) = &tokens[at - 1].token
        {
            tokens[at - 1].token = Token::make_word(&word.value, Some('"'));
        }
    }
    let is_listed = |it: &&Token| {
        matches!(
            it,
            Token::Whitespace(_) | Token::Comma | Token::Number(..) | Token::SingleQuotedString(_)
        )
    };
    if tokens
        .iter()
        .map(|it| &it.token)
        .filter(|it| !is_listed(it))
        .count()
        > MAX_OPERATORS
    {
        return Err(format!(
            "has more than {MAX_OPERATORS} names and operators. List values with IN"
        ));
    }
    let mut parser = Parser::new(&GenericDialect {}).with_tokens_with_locations(tokens);
    let whole = parser.parse_expr().map_err(unreadable)?;
    parser.expect_token(&Token::EOF).map_err(unreadable)?;
    let mut values = Values::default();
    let test = values.test(&whole)?;
    Ok(Condition {
        test,
        values,
        folders: Vec::new(),
    })
}

fn unsupported(part: &Expr) -> String {
    format!(
        "cannot have `{part}`. It compares columns and literals with =, <>, <, <=, >, >=, IN, BETWEEN, \
         LIKE, ILIKE and IS NULL, and joins those with AND, OR and NOT. Put a name that is not one plain \
         word in double quotes, and text or a date in single quotes"
    )
}

impl Values {
    fn test(&mut self, part: &Expr) -> Result<Test, String> {
        let unless = |negated: &bool, test| {
            if *negated {
                Test::Not(Box::new(test))
            } else {
                test
            }
        };
        Ok(match part {
            Expr::Nested(inner) => self.test(inner)?,
            Expr::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => unless(&true, self.test(expr)?),
            Expr::BinaryOp {
                left,
                op: BinaryOperator::And,
                right,
            } => Test::All(vec![self.test(left)?, self.test(right)?]),
            Expr::BinaryOp {
                left,
                op: BinaryOperator::Or,
                right,
            } => Test::Any(vec![self.test(left)?, self.test(right)?]),
            Expr::BinaryOp { left, op, right } => {
                let is_meant = match op {
                    BinaryOperator::Eq => Ordering::is_eq,
                    BinaryOperator::NotEq => Ordering::is_ne,
                    BinaryOperator::Lt => Ordering::is_lt,
                    BinaryOperator::LtEq => Ordering::is_le,
                    BinaryOperator::Gt => Ordering::is_gt,
                    BinaryOperator::GtEq => Ordering::is_ge,
                    _ => return Err(unsupported(part)),
                };
                self.comparison(left, right, is_meant)?
            }
            Expr::IsTrue(inner) => Test::IsTrue(Box::new(self.test(inner)?)),
            Expr::IsNotTrue(inner) => unless(&true, Test::IsTrue(Box::new(self.test(inner)?))),
            Expr::IsNull(expr) => Test::IsNull(self.cell(expr)?),
            Expr::IsNotNull(expr) => unless(&true, Test::IsNull(self.cell(expr)?)),
            Expr::In {
                expr,
                target: InTarget::List(list),
                negated,
                ..
            } => {
                let others = list
                    .iter()
                    .map(|it| self.cell(it))
                    .collect::<Result<_, _>>()?;
                let cell = self.cell(expr)?;
                unless(negated, self.among(cell, others))
            }
            Expr::Between {
                expr,
                negated,
                low,
                high,
            } => {
                let from = self.comparison(expr, low, Ordering::is_ge)?;
                unless(
                    negated,
                    Test::All(vec![from, self.comparison(expr, high, Ordering::is_le)?]),
                )
            }
            Expr::Like {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            }
            | Expr::ILike {
                negated,
                any: false,
                expr,
                pattern,
                escape_char,
            } => {
                let escape = escape_char.as_ref().map(|it| text_of(it)?.parse().ok());
                let escape = escape
                    .map(|it| it.ok_or_else(|| unsupported(part)))
                    .transpose()?;
                let ignores_case = matches!(part, Expr::ILike { .. });
                let pattern = text_of(pattern).and_then(|it| like(it, escape, ignores_case));
                unless(
                    negated,
                    Test::Like(self.cell(expr)?, pattern.ok_or_else(|| unsupported(part))?),
                )
            }
            _ => Test::Compare(
                [self.cell(part)?, self.literal(Kind::Boolean, "true")],
                Ordering::is_eq,
            ),
        })
    }

    fn comparison(
        &mut self,
        left: &Expr,
        right: &Expr,
        is_meant: fn(Ordering) -> bool,
    ) -> Result<Test, String> {
        Ok(Test::Compare(
            [self.cell(left)?, self.cell(right)?],
            is_meant,
        ))
    }

    /// The number of the cell for a column or a literal.
    fn cell(&mut self, part: &Expr) -> Result<usize, String> {
        Ok(match part {
            Expr::Nested(inner) => self.cell(inner)?,
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)),
            Expr::CompoundIdentifier(path) => self.column(path),
            // A word such as `user` is read as a function that needs no brackets.
            Expr::Function(word) if word.args == FunctionArguments::None => {
                self.column(&[Ident::new(word.name.to_string())])
            }
            Expr::Value(literal) => match &literal.value {
                Value::Null => self.literal(Kind::Null, ""),
                Value::Boolean(value) => self.literal(Kind::Boolean, &value.to_string()),
                Value::Number(digits, _) => self.literal(Kind::Number, digits),
                Value::SingleQuotedString(text) => self.literal(Kind::Untyped, text),
                _ => return Err(unsupported(part)),
            },
            Expr::UnaryOp {
                op: UnaryOperator::Minus | UnaryOperator::Plus,
                expr,
            } if matches!(&**expr, Expr::Value(it) if matches!(it.value, Value::Number(..))) => {
                self.literal(Kind::Number, &part.to_string())
            }
            Expr::TypedString(typed) => match (&typed.data_type, &typed.value.value) {
                (DataType::Date | DataType::Timestamp(..), Value::SingleQuotedString(text)) => {
                    self.literal(Kind::Instant, text)
                }
                _ => return Err(unsupported(part)),
            },
            _ => return Err(unsupported(part)),
        })
    }

    fn column(&mut self, path: &[Ident]) -> usize {
        let name = Some(Vec::from_iter(path.iter().map(|it| it.value.as_str())).join("."));
        let known = self.names.iter().position(|it| *it == name);
        known.unwrap_or_else(|| self.add(name, Cell::default()))
    }

    fn literal(&mut self, kind: Kind, text: &str) -> usize {
        let mut cell = Cell::default();
        cell.set(kind, text.as_bytes());
        self.add(None, cell)
    }

    fn add(&mut self, name: Option<String>, cell: Cell) -> usize {
        self.names.push(name);
        self.cells.push(cell);
        self.cells.len() - 1
    }
}

fn text_of(literal: &Expr) -> Option<&str> {
    match literal {
        Expr::Value(literal) if let Value::SingleQuotedString(text) = &literal.value => Some(text),
        _ => None,
    }
}

/// Whether `text` matches the `pattern` of a `LIKE`. Each byte that is not UTF-8 is one character, as it is in Latin-1.
#[inline]
pub(super) fn is_like(text: &[u8], pattern: &Regex) -> bool {
    pattern.is_match(text)
        || str::from_utf8(text).is_err() && {
            let characters = text.utf8_chunks().flat_map(|chunk| {
                (chunk.valid().chars()).chain(chunk.invalid().iter().map(|_| char::MAX))
            });
            pattern.is_match(String::from_iter(characters).as_bytes())
        }
}

/// What matches as a `pattern` of `LIKE` does.
fn like(pattern: &str, escape: Option<char>, ignores_case: bool) -> Option<Regex> {
    // Rows need not be UTF-8.
    const ANY: &str = "(?s-u:.)*";
    let (mut regex, mut marks) = (String::new(), pattern.chars());
    while let Some(mark) = marks.next() {
        match mark {
            _ if Some(mark) == escape => regex += &regex::escape(&marks.next()?.to_string()),
            '%' => regex += ANY,
            '_' => regex += "(?s:.)",
            _ => regex += &regex::escape(&mark.to_string()),
        }
    }
    // Without anchors, the library only searches for the literal.
    let regex = regex
        .strip_prefix(ANY)
        .map_or(format!(r"\A{regex}"), str::to_owned);
    let regex = regex
        .strip_suffix(ANY)
        .map_or(format!(r"{regex}\z"), str::to_owned);
    RegexBuilder::new(&regex)
        .case_insensitive(ignores_case)
        .build()
        .ok()
}
