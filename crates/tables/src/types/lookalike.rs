//! Text that people would read as a number, a date, a time or a null.
//!
//! All such forms are in one table of patterns. One automaton tries them together, and gives up on
//! most other text within a byte or two, so that the first pass can ask it about every row.

use std::cell::RefCell;
use std::sync::LazyLock;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input};

use self::Figure::{Date, Label, Number, Quantity, Time};
use self::Look::{Disorderly, Orderly, Placeholder, Text};

/// What a figure reads as. A later one says more of its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Figure {
    /// Like `12`, `1,234.5` or `$3`.
    Number,
    /// Like `9:30` or `2026-01-05 09:30:00 EST`.
    Time,
    /// Like `2026-3-14` or `5 Jan 2026`.
    Date,
    /// A number and a word that is no known unit, like `10 apples` or `1 Low`.
    Label,
    /// Like `9 kg`, `5G`, `PT9S` or `1 day 02:00:00`.
    Quantity,
}

/// What a value looks like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// See [`is_placeholder`].
    Placeholder,
    /// A figure that text keeps in order among those with the same layout and units.
    Orderly(Figure),
    /// One that it does not, such as `-5` or `03/04/2026`.
    Disorderly(Figure),
    /// Anything else.
    Text,
}

/// The parts of the [`FORMS`], which name them as `<PART>`. One may name those below it.
#[rustfmt::skip]
const PARTS: &[(&str, &str)] = &[
    ("DURATION", r"(?:[-+]?<N><_>*<TIME_UNIT>(?:,? | and ))+[-+]?(?:<N><_>*<TIME_UNIT>|<CLOCK>)(?: ago)?"),
    ("COMPACT", r"(?:<N><TIME_UNIT>){2,}|P(?:<N>[YMWD])+(?:T(?:<N>[HMS])+)?|PT(?:<N>[HMS])+"),
    ("MEASURE", r"<N><_>*(?:<UNIT>|<TIME_WORD>)(?: ago)?"),
    ("AMOUNT", r"(?:<SYMBOL><_>*|<CURRENCY><_>+)?<N>(?:<_>*(?:<SYMBOL>|<CURRENCY>|%))?"),
    // India groups digits by two.
    ("N", r"(?:\d+|\d{1,3}(?:(?:[,.']|<_>|’)\d{3})+|\d\d?(?:,\d\d)+,\d{3})(?:[.,]\d*)?|[.,]\d+"),
    ("SYMBOL", r"(?:R|US|A|C)?\$|€|£|¥|₹|₽|₩|₺|₪|元|円|\xa3"),
    ("CURRENCY", r"zł|Kč|kr\.?|Ft|lei|Rs\.?|USD|EUR|GBP|JPY|CHF|CAD|AUD|CNY|INR|BRL|MXN|PLN|SEK|NOK|DKK"),
    ("UNIT", r"[mk]?g|t|lbs?|oz|(?:[nmck]|µ)?m|in|ft|mi|m?[lL]|m(?:2|3|²|³)|[shdwy]|B|(?i:[kmgtp]i?b)|[KMGTP]i|bytes?|[kKMGT]|bn|[kMG]?(?:Hz|bps|Wh?)|V|mAh?|°[CF]?|km/h|m/s|mph|p[xt]|pcs|kcal"),
    ("TIME_UNIT", r"<TIME_WORD>|(?i:[ymwdhs])"),
    ("TIME_WORD", r"(?i:(?:yr|year|mo|mon|month|wk|week|day|hr|hour|min|minute|[mun]?sec|(?:milli|micro|nano)?second)s?)|[mun]s|µs"),
    ("WORD", r"[A-Za-z\x80-\xff][A-Za-z\x80-\xff/.]*"),
    ("STAMP", r"(?:<YEAR_FIRST>[T _])?<CLOCK>|\d{8}T\d{4,6}(?:\.\d+)?"),
    ("YEAR_FIRST", r"\d{4}[-/.]\d\d?[-/.]\d\d?|<YEAR>\d{4}"),
    ("CLOCK", r"\d{1,5}:[0-5]?\d(?::[0-5]?\d(?:[.,:]\d{3,9})?)?(?:[.,]\d+)?"),
    ("ZONE", r"[A-Z]{1,5}(?:<OFFSET>)?|[A-Z]\w+/[\w/+-]+|<MERIDIEM>|(?:\w+ )+Time"),
    ("OFFSET", r"[+-]\d\d?(?::?\d\d)?"),
    ("MERIDIEM", r"(?i:[ap]\.?m\.?)"),
    ("MONTH", r"(?i:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)"),
    ("WEEKDAY", r"\[?(?i:(?:mon|tues?|wed(?:nes)?|thu(?:rs?)?|fri|sat(?:ur)?|sun)(?:day)?[,.]? )?"),
    ("YEAR", r"(?:19|20)\d\d"),
    ("DAY", r"0?[1-9]|[12]\d|3[01]"),
    ("NTH", r"st|nd|rd|th"),
    ("REST", r"(?:(?:[^0-9A-Za-z]|T\d)(?s:.*))?"),
    ("MINUS", r"-|−"),
    ("_", r" |\xc2\xa0|\xe2\x80\xaf"),
];

/// A value has the look of the first of these that matches all of it.
#[rustfmt::skip]
const FORMS: &[(Look, &str)] = &[
    (Placeholder, r"|(?i:null|none|nil|\\N|n/?a|nat|total|\?|#(?:N/A|DIV/0!|VALUE!|REF!|NAME\?|NUM!|NULL!))"),
    (Placeholder, r"0000-00-00(?: 00:00:00)?|<SYMBOL>|%|(?:<SYMBOL>|<CURRENCY>)?<_>*-+<_>*<SYMBOL>?|\(\D{0,5}\)|\[\D{0,5}\]"),
    // Addresses of IPv4 and phone numbers could pass for numbers in groups.
    (Text, r"\d{1,3}(?:\.\d{1,3}){3}|(?:\+\d{1,3}|0\d*)(?: \d+)+"),
    (Orderly(Number), r"[+<>~]?<AMOUNT>"),
    (Disorderly(Number), r"<MINUS><_>*<AMOUNT>|<AMOUNT>-|\(<AMOUNT>\)|(?:<SYMBOL>|<CURRENCY>)<_>*(?:<MINUS><N>|\(<N>\))"),
    // With an exponent, or in digits of full width.
    (Disorderly(Number), r"[-+]?<N>[eE][-+]?\d{1,3}|(?:\xef\xbc[\x8c\x8e\x90-\x99])+"),
    (Orderly(Time), r"<STAMP>(?: ?(?:Z|UTC|GMT|\+00(?::?00)?))?"),
    // A range of times, whose end is no offset.
    (Orderly(Time), r"\d\d?:\d\d ?- ?\d\d?:\d\d"),
    (Disorderly(Time), r"<STAMP>(?: ?<OFFSET>)?(?: ?[\[(]?<ZONE>[\])]?){0,2}|<YEAR_FIRST>[T ]<CLOCK> <WORD>|\d\d? ?<MERIDIEM>"),
    (Orderly(Date), r"<YEAR_FIRST>(?:[-T _/]\d\d?(?:[-:._/]\d{1,9}){0,3})?|<YEAR>[-/]W?\d\d?|\d{4}(?:(?:年|月|년|월) ?\d\d?){1,2}(?:月|日|월|일)"),
    (Disorderly(Date), r"<WEEKDAY>(?:<DAY>[-/.] ?<DAY>[-/.] ?\d{4}|<DAY>/<DAY>/\d\d|<DAY>-<DAY>-\d\d)<REST>"),
    (Disorderly(Date), r"[0-3]\d\.[01]\d\.\d\d(?: <CLOCK>)?|(?:0?[1-9]|1[0-2])[-/]<YEAR>|[QH][1-4][-/ ]<YEAR>"),
    (Disorderly(Date), r"<WEEKDAY>(?:<DAY><NTH>?\W{0,2}<MONTH>(?:\d\d|\d{4})?|<MONTH>(?:\W{1,2}\d\d?<NTH>?|\W{0,2}\d{4})|<YEAR>\W?<MONTH>\d{0,2})<REST>"),
    // Django and .NET give the days no unit.
    (Orderly(Quantity), r"[+<>~]?<MEASURE>|<COMPACT>|\d{1,7}[ .]<CLOCK>"),
    (Disorderly(Quantity), r"<DURATION>|<MINUS>(?:<MEASURE>|<COMPACT>|(?:\d{1,7}[ .])?\d+:\d\d:\d\d(?:\.\d+)?)"),
    (Orderly(Label), r"\+?<N>(?:<_>+<WORD>|<NTH>)"),
    (Disorderly(Label), r"<MINUS><N><_>+<WORD>"),
];

static AUTOMATON: LazyLock<DFA> = LazyLock::new(|| {
    let expand = |(_, form): &(Look, &str)| {
        let put = |form: String, (name, part): &(&str, &str)| {
            form.replace(&format!("<{name}>"), &format!("(?:{part})"))
        };
        PARTS.iter().fold(format!("(?:{form})$"), put)
    };
    DFA::builder()
        .syntax(syntax::Config::new().unicode(false).utf8(false))
        .thompson(thompson::Config::new().utf8(false))
        .build_many(&Vec::from_iter(FORMS.iter().map(expand)))
        .expect("the forms are sound patterns")
});

thread_local! {
    static STATES: RefCell<Cache> = RefCell::new(AUTOMATON.create_cache());
}

/// What `text` looks like. It has no spaces around it.
#[inline]
pub fn look(text: &[u8]) -> Look {
    let input = Input::new(text).anchored(Anchored::Yes);
    let found = STATES.with_borrow_mut(|states| AUTOMATON.try_search_fwd(states, &input));
    let found = found.expect("the automaton is not set to give up");
    found.map_or(Text, |found| FORMS[found.pattern()].0)
}

/// Whether `text` is what databases, R or spreadsheets write for a null or a failed formula, the
/// label of a total, or a unit such as `$` or `[kg]`.
pub fn is_placeholder(text: &[u8]) -> bool {
    look(text) == Placeholder
}

/// Whether `text` reads as a number, an amount, a duration, a date or a time.
pub fn is_figure(text: &[u8]) -> bool {
    matches!(look(text), Orderly(_) | Disorderly(_))
}
