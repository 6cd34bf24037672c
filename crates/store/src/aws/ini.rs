//! The syntax of the shared configuration files, as the AWS CLI reads it. The SDK's parser passes
//! over some sections that the CLI heeds, and gives up on files that it accepts.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use super::ConfigError;

/// What begins a comment.
const MARKS: [char; 2] = ['#', ';'];
const BLANKS: [char; 2] = [' ', '\t'];

/// The values of one section, under names in lower case. A value may have several lines.
pub(super) type Section = BTreeMap<String, String>;

/// The sections of a file with their headings, in order. One that cannot be read has none.
pub(super) fn read(path: &Path) -> Result<Vec<(String, Section)>, ConfigError> {
    let bytes = std::fs::read(path).unwrap_or_default();
    parse(&String::from_utf8_lossy(&bytes)).map_err(|line| {
        let path = path.display();
        ConfigError::Files(format!(
            "line {line} of {path} is neither a [heading] nor a `name = value` below one"
        ))
    })
}

/// Fails with the number of a faulty line, whose text may be a secret.
fn parse(text: &str) -> Result<Vec<(String, Section)>, usize> {
    let mut sections: Vec<(String, Section)> = Vec::new();
    // The last name and its indent. Lines that lie deeper go on with its value.
    let mut open: Option<(String, usize)> = None;
    for (number, line) in (1usize..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let indent = line.len() - line.trim_start().len();
        let line = line.trim();
        if line.is_empty() || line.starts_with(MARKS) {
            continue;
        }
        let section = sections.last_mut().map(|(_, section)| section);
        let heading = heading(without_comment(line)).or(heading(line));
        if let Some((name, _)) = open.as_ref().filter(|(_, depth)| indent > *depth) {
            let value = section.and_then(|it| it.get_mut(name)).ok_or(number)?;
            value.extend(["\n", without_comment(line)]);
        } else if let Some(heading) = heading {
            // The CLI refuses a heading that comes twice, and the SDK joins the two.
            let earlier = sections
                .extract_if(.., |(other, _)| other == heading)
                .next();
            sections.push(earlier.unwrap_or_else(|| (heading.to_owned(), Section::new())));
            open = None;
        } else {
            let (name, value) = line.split_once(['=', ':']).ok_or(number)?;
            let name = name.trim().to_lowercase();
            (section.ok_or(number)?).insert(name.clone(), without_comment(value.trim()).to_owned());
            open = Some((name, indent));
        }
    }
    let common = sections.extract_if(.., |(heading, _)| heading == "DEFAULT");
    let common: Section = common.flat_map(|(_, section)| section).collect();
    for (_, section) in &mut sections {
        *section = common.clone().into_iter().chain(section.clone()).collect();
    }
    Ok(sections)
}

fn heading(line: &str) -> Option<&str> {
    Some(line.strip_prefix('[')?.rsplit_once(']')?.0)
}

/// The SDK allows a comment at the end of a line, and the CLI takes it for a part of the value. Here
/// a mark begins one if it follows a blank outside quotes, or is a value's first word.
fn without_comment(text: &str) -> &str {
    let mut quote = None;
    for (at, c) in text.char_indices() {
        let is_apart = || match at {
            0 => text[1..].starts_with(BLANKS),
            _ => text[..at].ends_with(BLANKS),
        };
        match quote {
            None if MARKS.contains(&c) && is_apart() => return text[..at].trim_end(),
            None if ['\'', '"'].contains(&c) => quote = Some(c),
            Some(open) if open == c => quote = None,
            _ => {}
        }
    }
    text
}

/// Adds a section to `text`, in a form that the SDK's parser reads.
pub(super) fn write(text: &mut String, heading: &str, section: &Section) {
    let _ = writeln!(text, "[{heading}]");
    for (name, value) in section {
        let _ = writeln!(text, "{name}={}", value.replace('\n', "\n  "));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_written_back_in_the_plain_form() {
        let loose = "# note\n[DEFAULT]\nregion=a\n[one] ; note\n  Key: b:c # note\n\n  s3 =\n   style = d\n\
            [two]\r\nregion = e#f\r\n";
        let mut plain = String::new();
        for (heading, section) in parse(loose).unwrap() {
            write(&mut plain, &heading, &section);
        }
        let expected = "[one]\nkey=b:c\nregion=a\ns3=\n  style = d\n[two]\nregion=e#f\n";
        assert_eq!(plain, expected);
        assert_eq!(parse("\nkey = a"), Err(2));
        assert_eq!(
            parse("[a]\nx=1\n[b]\n[a]\ny=2"),
            parse("[b]\n[a]\nx=1\ny=2")
        );
    }
}
