//! The `NAMESPACE/GROUP/OBJECT` syntax. Parsing the output of `escape_name` returns the name.

use std::fmt;
use std::str::{Chars, FromStr};

use anyhow::{Result, anyhow};
use tiermem_client::{Client, Group, limits};

use crate::output::{UsageError, escape_text};

/// The description of the syntax in `--help`.
pub const HELP: &str = r"Data is addressed as NAMESPACE/GROUP/OBJECT. In a namespace or group name, write '/' as '\/'.
In any name, write '\' as '\\'; '\n', '\r', '\t' and '\u{HEX}' are accepted too.";

const ROLES: [&str; 3] = ["namespace", "group", "object"];

/// One to three valid names.
#[derive(Clone, Debug, PartialEq)]
pub struct Address(Vec<String>);

impl Address {
    /// The namespace, then the group and the object if they are given.
    pub fn names(&self) -> &[String] {
        &self.0
    }

    /// The error for a command that needs an address of `expected_form`.
    pub fn report_wrong_form(&self, expected_form: &str) -> anyhow::Error {
        UsageError(format!("the address is '{self}', but it must be {expected_form}")).into()
    }

    /// Requires the form `NAMESPACE/GROUP`.
    pub fn resolve_group(&self, client: &Client) -> Result<Group> {
        match self.names() {
            [namespace, group] => Ok(client.group(namespace, group)),
            _ => Err(self.report_wrong_form("NAMESPACE/GROUP")),
        }
    }

    /// Requires the form `NAMESPACE/GROUP/OBJECT`.
    pub fn resolve_object(&self, client: &Client) -> Result<(Group, &str)> {
        match self.names() {
            [namespace, group, object] => Ok((client.group(namespace, group), object)),
            _ => Err(self.report_wrong_form("NAMESPACE/GROUP/OBJECT")),
        }
    }

    /// Returns the error for absent data at this address.
    pub fn report_absent(&self) -> anyhow::Error {
        anyhow!("the {} '{self}' does not exist", ROLES[self.0.len() - 1])
    }

    /// Parses `text` and ignores a separator at its end, as in `ls bela/`.
    pub fn parse_container(text: &str) -> Result<Self> {
        let mut names = split_names(text)?;
        if names.len() > 1 {
            names.pop_if(|name| name.is_empty());
        }
        Self::validate(names)
    }

    fn validate(names: Vec<String>) -> Result<Self> {
        ROLES.iter().zip(&names).try_for_each(|(role, name)| limits::validate_name(role, name))?;
        Ok(Self(names))
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::validate(split_names(text)?)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.0.iter().enumerate().map(|(depth, name)| escape_name(name, depth));
        formatter.write_str(&names.collect::<Vec<_>>().join("/"))
    }
}

/// Escapes a namespace (`depth` 0), group (1) or object (2) name for use in an address.
pub fn escape_name(name: &str, depth: usize) -> String {
    let name = name.replace('\\', r"\\");
    escape_text(&if depth + 1 < ROLES.len() { name.replace('/', r"\/") } else { name })
}

fn split_names(text: &str) -> Result<Vec<String>> {
    let (mut names, mut name) = (Vec::new(), String::new());
    let mut characters = text.chars();
    while let Some(character) = characters.next() {
        match character {
            '/' if names.len() + 1 < ROLES.len() => names.push(std::mem::take(&mut name)),
            '\\' => name.push(parse_escape(&mut characters).ok_or_else(|| {
                anyhow!(r"a backslash must start one of \/, \\, \n, \r, \t and \u{{HEX}}")
            })?),
            _ => name.push(character),
        }
    }
    names.push(name);
    Ok(names)
}

fn parse_escape(characters: &mut Chars<'_>) -> Option<char> {
    match characters.next()? {
        character @ ('/' | '\\') => Some(character),
        'n' => Some('\n'),
        'r' => Some('\r'),
        't' => Some('\t'),
        'u' => {
            let (digits, rest) = characters.as_str().strip_prefix('{')?.split_once('}')?;
            *characters = rest.chars();
            char::from_u32(u32::from_str_radix(digits, 16).ok()?)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_and_display_are_inverse() {
        let cases: [(&str, &[&str]); 5] = [
            ("bela", &["bela"]),
            ("bela/trip/files/a.png", &["bela", "trip", "files/a.png"]),
            (r"org\/bela/a\\/100% 🙂", &["org/bela", r"a\", "100% 🙂"]),
            (r"a\nb/\u{1b}[2J/\u{0}\u{202e}", &["a\nb", "\x1b[2J", "\0\u{202e}"]),
            ("../..//", &["..", "..", "/"]),
        ];
        for (text, expected_names) in cases {
            let address: Address = text.parse().unwrap();
            assert_eq!(address.names(), expected_names);
            assert_eq!(address.to_string(), text);
        }
    }

    #[test]
    fn parse_rejects_empty_names_and_unknown_escapes() {
        for text in ["", "/a", "a/", "a//b", "a/b/", r"a\", r"a\x", r"\u{d800}", r"\u{41"] {
            assert!(text.parse::<Address>().is_err(), "text: {text:?}");
        }
    }
}
