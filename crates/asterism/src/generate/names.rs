//! Identifiers for names and labels, which may be any text.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};

/// Lowercase ASCII words. The first starts with a letter.
#[derive(Clone, Debug)]
pub struct Identifier(Vec<String>);

impl Identifier {
    /// Returns one identifier for each of the distinct `texts`. They differ in every case style.
    ///
    /// Texts with the same words all get a checksum as their last word. A further text can thus
    /// remove an identifier, which the compiler reports, but never gives it another meaning.
    pub fn assign_all(texts: &[impl AsRef<str>]) -> Result<Vec<Self>> {
        let mut identifiers = Vec::from_iter(texts.iter().map(|text| Self::parse(text.as_ref())));
        let mut key_counts = HashMap::<_, usize>::new();
        for identifier in &identifiers {
            *key_counts.entry(identifier.compute_key()).or_default() += 1;
        }
        let mut keys = HashSet::new();
        for (identifier, text) in identifiers.iter_mut().zip(texts) {
            let text = text.as_ref();
            if key_counts[&identifier.compute_key()] > 1 || !text.is_ascii() {
                let checksum = crc32fast::hash(text.as_bytes());
                identifier.0.push(format!("x{checksum:08x}"));
            }
            ensure!(
                keys.insert(identifier.compute_key()),
                "{text:?} and another name or label both yield the identifier {}",
                identifier.to_snake_case()
            );
        }
        Ok(identifiers)
    }

    fn parse(text: &str) -> Self {
        let (mut spelled, mut previous) = (String::new(), ' ');
        for symbol in text.chars() {
            match symbol {
                '<' => spelled += " less ",
                '>' => spelled += " greater ",
                '=' => spelled += " equal ",
                '+' => spelled += " plus ",
                '#' => spelled += " sharp ",
                '%' => spelled += " percent ",
                '-' if spelled.is_empty() => spelled += " minus ",
                'A'..='Z' if previous.is_ascii_lowercase() => spelled.extend([' ', symbol]),
                _ if symbol.is_ascii_alphanumeric() => spelled.push(symbol),
                _ => spelled.push(' '),
            }
            previous = symbol;
        }
        let mut words = Vec::from_iter(spelled.split_whitespace().map(str::to_ascii_lowercase));
        if words.first().is_none_or(|word| starts_with_digit(word)) {
            words.insert(0, "value".into());
        }
        Self(words)
    }

    fn compute_key(&self) -> String {
        self.to_pascal_case().to_ascii_lowercase()
    }

    pub fn to_snake_case(&self) -> String {
        self.0.join("_")
    }

    pub fn to_upper_snake_case(&self) -> String {
        self.to_snake_case().to_ascii_uppercase()
    }

    /// An underscore separates two numbers, so that `1.10` differs from `11.0`.
    pub fn to_pascal_case(&self) -> String {
        let mut text = String::new();
        for word in &self.0 {
            if starts_with_digit(word) && text.ends_with(|last: char| last.is_ascii_digit()) {
                text.push('_');
            }
            text += &word[..1].to_ascii_uppercase();
            text += &word[1..];
        }
        text
    }

    pub fn to_camel_case(&self) -> String {
        let mut text = self.to_pascal_case();
        text[..1].make_ascii_lowercase();
        text
    }
}

/// Appends an underscore if `name` is one of the space-separated `reserved_names`.
pub fn escape_name(name: String, reserved_names: &str) -> String {
    match reserved_names.split_whitespace().any(|word| word == name) {
        true => name + "_",
        false => name,
    }
}

fn starts_with_digit(word: &str) -> bool {
    word.starts_with(|first: char| first.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_names(texts: &[&str]) -> Vec<String> {
        let identifiers = Identifier::assign_all(texts).unwrap();
        identifiers.iter().map(Identifier::to_pascal_case).collect()
    }

    #[test]
    fn identifier_spells_what_distinguishes_common_labels() {
        assert_eq!(
            list_names(&["es-MX", "2y+", "C++", "C#", "-1", "1", "1.10", "11.0", ""]).join(" "),
            "EsMx Value2yPlus CPlusPlus CSharp Minus1 Value1 Value1_10 Value11_0 Value"
        );
    }

    #[test]
    fn colliding_text_never_takes_the_identifier_of_another() {
        let names = list_names(&["a-b", "a_b", "aB", "ab"]);
        assert_eq!(HashSet::<&String>::from_iter(&names).len(), 4);
        assert!(!names.contains(&list_names(&["a-b"])[0]));
        assert_eq!(list_names(&["aB", "a-b"])[1], names[0]);
    }

    #[test]
    fn text_that_spells_a_checksum_is_refused() {
        let spelled = &list_names(&["é"])[0];
        let error = Identifier::assign_all(&["é", spelled]).unwrap_err();
        assert!(error.to_string().contains("both yield the identifier"));
    }
}
