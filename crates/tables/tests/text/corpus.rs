//! Keys as systems write them, each kind as a template from which values are drawn.
//!
//! In a template, `{a|b}` is one of its choices, `{1-99}` a number, which `{01-99}` pads, and `{hex*8}`
//! so many characters of an alphabet.

use rand::Rng;
use rand::seq::IndexedRandom;

/// Keys that people expect to be sorted as text.
#[rustfmt::skip]
pub const TEXT: &[(&str, &[&str])] = &[
    ("SHA-256", &["{hex*64}"]),
    ("MD5 in capitals", &["{HEX*32}"]),
    ("short hash", &["{hex*7}"]),
    ("colour", &["#{hex*6}"]),
    ("address in hex", &["0x{hex*40}"]),
    ("base 62 of any length", &["{base62*5}", "{base62*6}", "{base62*11}"]),
    ("UUIDv4", &["{hex*8}-{hex*4}-4{hex*3}-{8|9|a|b}{hex*3}-{hex*12}"]),
    ("UUIDv7", &["01950{hex*3}-{hex*4}-7{hex*3}-{8|9|a|b}{hex*3}-{hex*12}"]),
    ("ULID", &["01J{base32*23}"]),
    ("ObjectId", &["67{hex*22}"]),
    ("URL", &["https://{shop|www}.example.com/{p|c}/{1-99999}", "https://example.org/", "/search?q={1-999}"]),
    ("path", &["{2025|2026}/{01-12}/{01-28}/part-{0-200}.gz"]),
    ("host", &["{1-999}.example.com", "web{1-40}.example.com"]),
    ("e-mail", &["{ann|bo|cy}{1-999}@example.com", "{10000-99999999}@example.cn"]),
    ("IPv4", &["{1-223}.{0-255}.{0-255}.{1-254}"]),
    ("IPv4 of one network", &["{10|172|192}.168.{100-255}.{100-254}"]),
    ("IPv4 with a port or a mask", &["10.0.{0-255}.{1-254}:{80-9999}", "10.{0-255}.0.0/{8-24}"]),
    ("IPv6", &["2001:db8:{hex*4}:{hex*2}::{hex*3}", "2001:{0-9999}::{1-99}", "::1"]),
    ("MAC", &["00:{hex*2}:{hex*2}:{hex*2}:{hex*2}:{hex*2}"]),
    ("user agent", &["Mozilla/5.0 (X11; Linux x86_64) Chrome/{90-140}.0", "curl/8.{0-12}.0", "-"]),
    ("SKU", &["{CAP*2}-{1-9999}", "{100-99999}-{CAP*3}-{S|M|L|XL}"]),
    ("SKU that starts with digits", &["{1-9999}{CAP*2}"]),
    ("stock code", &["{10000-99999}", "{10000-99999}", "{10000-99999}{CAP*1}", "POST"]),
    ("shard", &["{hex*2}"]),
    ("order number", &["{100-999}-{0000000-9999999}-{0000000-9999999}"]),
    ("invoice number", &["2026-{1-99999}"]),
    ("two ids", &["{1-9999}{_|:}{100-99999}"]),
    ("prefix and number", &["user_{1-99999}"]),
    ("ticket", &["#{1-9999}", "OPS-{1-9999}"]),
    ("ISBN", &["978-{0-1}-{100-99999}-{100-99999}-{0-9}"]),
    ("IBAN", &["DE{10-99} {0000-9999} {0000-9999} {0000-9999} {0000-9999} {00-99}"]),
    ("UK sort code", &["{01-99}-{00-99}-{00-99}"]),
    ("UK postcode", &["{SW|N|EC|M}{1-20} {1-9}{CAP*2}"]),
    ("Canadian postcode", &["{CAP*1}{0-9}{CAP*1} {0-9}{CAP*1}{0-9}"]),
    ("Dutch postcode", &["{1000-9999} {CAP*2}"]),
    ("Swedish postcode", &["{100-999} {00-99}"]),
    ("ZIP and ZIP+4", &["{00501-99950}", "{00501-99950}", "{00501-99950}-{0000-9999}"]),
    ("name", &["{Ann|Bo|Cy|Zoë|May|June|李}{ Lee| Ng| O'Hara| van Dam}"]),
    ("city, with stray numbers", &["{CAP*1}{ville|ton|berg}", "{CAP*1}{field|by|port}", "{CAP*1}{ham|wick}", "{0-99999}"]),
    ("street address", &["{1-9999} {Main|High|May|Day|Second} {Street|Road}", "{1-999} Elm Avenue", "{1-999} Broadway"]),
    ("film", &["{Alien|Heat|Up|Jaws|Her|Big|Ran|Elf|Saw|Rio}{| Returns| II}", "{Rocky|Cars} {2-5}", "{300|1917|48 Hrs|28 Days Later}"]),
    ("seat", &["{1-45}{A|B|C|D|E|F|G|H|K}"]),
    ("flight", &["{BA|U2|9W|4U}{1-9999}"]),
    ("resolution", &["{720|1080|2160}p", "{800|1920}x{600|1080}"]),
    ("version", &["{0-12}.{0-30}.{0-40}"]),
    ("version with a letter", &["v{0-12}.{0-30}", "{1-4}.{0-9}.0-rc{1-3}"]),
    ("phone number, US", &["({200-999}) {200-999}-{0000-9999}", "{200-999}-{200-999}-{0000-9999}", "+1 {200-999} {200-999} {0000-9999}"]),
    ("phone number, Europe", &["+{34|351|48} {600-999} {000-999} {000-999}", "+49 {30|89} {100000-9999999}", "0{20|30} {1000-9999} {0000-9999}"]),
    ("coordinates", &["{0-89}.{0000-9999},-{0-179}.{0000-9999}"]),
    ("locus", &["{1-22}:{10000-99999999}"]),
    ("padded time", &["{00-23}:{00-59}:{00-59}", "{00-23}:{00-59}:{00-59}.{1-999}", "unknown"]),
    ("padded hour after a date", &["2026-{01-12}-{01-28}-{00-23}"]),
    ("basic ISO time", &["2026{01-12}{01-28}T{00-23}{00-59}00Z"]),
    ("padded month", &["{2024-2026}-{01-12}"]),
    ("numbered label", &["{1 Low|2 Medium|3 High|4 Second|5 Other}"]),
    ("generation", &["{2-5}G"]),
    ("line of a log", &["2026-03-{01-28} {00-23}:15:00 INFO took {1-999} ms"]),
];

/// Keys that text puts in another order than people expect.
#[rustfmt::skip]
pub const MISLEADING: &[(&str, &[&str])] = &[
    ("numbers and a word", &["{1-999}", "{guest|unknown|free}"]),
    ("numbers and a remark", &["{1-999}", "{1-999}", "{1-999}", "see note {1-9}"]),
    ("prices and a long remark", &["${1-999}", "Price available on request only", "Price available on request only", "Ask at the desk on the ground floor"]),
    ("durations and a remark with a digit", &["{1-30} days", "see note 1", "see note 1", "see note 2"]),
    ("ratings", &["{1-10} out of 10"]),
    ("feet and inches", &["{4-6}'{0-11}\""]),
    ("numbers with a footnote's mark", &["{1-999}*"]),
    ("latitudes", &["{1-89}.{0-9}°N"]),
    ("thousands", &["{1-999},{000-999}", "{1-999}"]),
    ("decimal comma", &["{1-999},{00-99}", "{1-99}.{000-999},{00-99}"]),
    ("lakhs", &["{1-99},{00-99},{000-999}"]),
    ("thousands with spaces", &["{1-99} {000-999} {000-999}"]),
    ("dollars", &["${1-999}.{00-99}", "n/a"]),
    ("euros", &["{1-999},{00-99} €"]),
    ("currency code", &["USD {1-999}"]),
    ("two currencies", &["{USD|EUR} {1-9}"]),
    ("other currencies", &["{ZAR |NZD |USD|HK$|฿|₱|Rp }{1-999}"]),
    ("millions", &["${1-999}{K|M| million}"]),
    ("rates", &["${1-99}/hr", "{1-200}mg/dL"]),
    ("bands", &["{5-9|10-14|55-59}{| years}", "{<=|>}{5-120}", "{1-20},000+"]),
    ("units of two words", &["{1-999} sq ft", "{1-20} business days"]),
    ("units with no space", &["{50-2000}{cc|x|rpm|万|日}"]),
    ("accounts", &["({10-99}.00)", "${10-99}.00"]),
    ("percent", &["{0-100}%"]),
    ("sizes", &["{1-999}{MB|GB}"]),
    ("sizes of one width", &["{1-9}.{0-9}{K|M|G}"]),
    ("generations to ten", &["{4|5|10}G"]),
    ("weights", &["{1-99} kg"]),
    ("temperatures", &["{|-}{1-9}.{0-9} °C"]),
    ("counts", &["{1-20} {apples|Stück}"]),
    ("ordinals", &["{4-20}th"]),
    ("hours", &["{2-12} Hours"]),
    ("two units of one width", &["{1-9} {hours|minutes}"]),
    ("Go duration", &["{1-59}m{0-59}s", "{1-59}.{1-9}s"]),
    ("ISO duration", &["PT{1-59}S"]),
    ("Postgres interval", &["{1-9} days {00-23}:00:00", "{00-23}:00:00"]),
    ("Python timedelta", &["{2-20} days, {0-23}:00:00"]),
    (".NET TimeSpan", &["{1-20}.{00-23}:00:00"]),
    ("relative time", &["{2-23} hours ago"]),
    ("unpadded time", &["{0-23}:{00-59}"]),
    ("clock of 12 hours", &["{01-12}:{00-59} {AM|PM}"]),
    ("hour of 12", &["{1-9} {am|pm}"]),
    ("time with a zone's name", &["2026-11-01 {00-23}:10:00 {EST|EDT}"]),
    ("time in a city", &["2026-03-14 {00-23}:00:00.000 {Europe/Oslo|Asia/Tokyo}"]),
    ("unpadded hour after a date", &["2026-03-14-{0-23}"]),
    ("unpadded time after a date", &["20260314-{0-23}:{0-59}:{0-59}:{0-999}"]),
    ("unpadded month", &["2026-{1-12}"]),
    ("unpadded week", &["2026-W{1-52}"]),
    ("month first", &["{01-12}/{01-28}/{2024-2026}"]),
    ("month first, with a time", &["{1-12}/{1-28}/26 {1-12}:{00-59} PM"]),
    ("day first", &["{01-28}.{01-12}.{2024-2026}"]),
    ("day first, short year", &["{01-28}-{01-12}-{24-26}"]),
    ("month's name", &["{Jan|Apr|Dec} {10-28} 2026"]),
    ("month's name in full", &["{January|April} {1-28}, 2026"]),
    ("month's name in other languages", &["{1-28}. März 2026", "{1-28} août 2026", "{1-28} de mayo de 2026"]),
    ("date with underscores", &["{01-28}_{01-12}_2026", "2026_{1-12}_{1-28}"]),
    ("day and month", &["{01-28}/{01-12}"]),
    ("Oracle's date", &["{01-28}-{JAN|APR|DEC}-26"]),
    ("HTTP date", &["{Mon|Tue}, {01-28} {Jan|Apr} 2026 09:30:00 GMT"]),
    ("Apache's time", &["[{01-28}/{Jan|Apr}/2026:13:55:36 -0700]"]),
    ("syslog's time", &["{Jan|Apr} {10-28} 09:30:00"]),
    ("month and year", &["{Jan|Apr|Dec}-{24-26}", "{01-12}/{2024-2026}"]),
    ("quarter first", &["Q{1-4} {2024-2026}", "{1-4}Q{24-26}"]),
    ("Japanese date", &["2026年{1-12}月{1-28}日{| 09:30}"]),
];

/// A value of one of these `templates`.
pub fn draw(templates: &[&str], random: &mut impl Rng) -> String {
    let mut parts = templates.choose(random).unwrap().split(['{', '}']);
    let mut value = parts.next().unwrap().to_owned();
    while let (Some(field), Some(literal)) = (parts.next(), parts.next()) {
        value += &(fill(field, random) + literal);
    }
    value
}

fn fill(field: &str, random: &mut impl Rng) -> String {
    if field.contains('|') {
        return (*Vec::from_iter(field.split('|')).choose(random).unwrap()).to_owned();
    }
    if let Some((least, most)) = field.split_once('-') {
        let width = if least.starts_with('0') {
            least.len()
        } else {
            0
        };
        let number: u64 = random.random_range(least.parse().unwrap()..=most.parse().unwrap());
        return format!("{number:0width$}");
    }
    let (alphabet, count) = field.split_once('*').unwrap();
    let alphabet: &[u8] = match alphabet {
        "hex" => b"0123456789abcdef",
        "HEX" => b"0123456789ABCDEF",
        "CAP" => b"ABCDEFGHIJKLMNOPQRSTUVWXYZ",
        "base32" => b"0123456789ABCDEFGHJKMNPQRSTVWXYZ",
        _ => b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz",
    };
    let characters = (0..count.parse().unwrap()).map(|_| *alphabet.choose(random).unwrap());
    characters.map(char::from).collect()
}
