//! The key files of a collector: that of the Oblivious HTTP gateway, and that of its signatures.

use std::path::Path;

use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

const KEY_FILE_VERSION: u32 = 1;

/// Returns the text of a new, secret key file for [`ohttp_key_path`](crate::CollectorConfig).
pub fn generate_ohttp_key_file() -> Zeroizing<String> {
    generate_seed_file(
        "Secret keys of the Oblivious HTTP gateway. The first is published, and all are accepted.",
    )
}

/// Returns the text of a new, secret key file for [`signing_key_path`](crate::CollectorConfig).
pub fn generate_signing_key_file() -> Zeroizing<String> {
    generate_seed_file(
        "Secret keys that sign the configuration. New clients ship the public key of the first.",
    )
}

fn generate_seed_file(comment: &str) -> Zeroizing<String> {
    let file = KeyFile {
        comments: format!("# {comment}\n"),
        version: KEY_FILE_VERSION,
        entries: vec![KeyEntry {
            id: 1,
            seed: rand::random(),
        }],
    };
    file.to_text()
}

/// Returns at least one seed, or the reason why the file is unusable.
pub(crate) fn read_seed_file(path: &Path) -> Result<Vec<KeyEntry>, String> {
    let text = asterism_credentials::read_text_file(path).map_err(|error| error.to_string())?;
    Ok(KeyFile::parse(&text)?.entries)
}

/// The content of a key file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyFile {
    /// The comment lines with which the file starts.
    #[serde(skip)]
    comments: String,
    version: u32,
    /// The first is the newest.
    #[serde(default, rename = "key")]
    pub entries: Vec<KeyEntry>,
}

/// One secret key.
#[derive(Serialize, Deserialize, ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
pub struct KeyEntry {
    /// Unique in its file.
    pub id: u8,
    #[serde(with = "hex")]
    pub(crate) seed: [u8; 32],
}

impl KeyEntry {
    /// Returns the key, if the entry is from a file of signing keys.
    pub fn to_signing_key(&self) -> asterism_envelope::SigningKey {
        asterism_envelope::SigningKey::from_seed(&self.seed)
    }
}

impl KeyFile {
    /// Returns the form that [`Self::parse`] reads.
    pub fn to_text(&self) -> Zeroizing<String> {
        let tables = Zeroizing::new(toml::to_string(self).expect("a key file has a TOML form"));
        Zeroizing::new([self.comments.as_str(), &tables].concat())
    }

    /// Returns a file with at least one entry, or a reason that quotes no seed.
    pub fn parse(text: &str) -> Result<Self, String> {
        let mut file: Self = toml::from_str(text).map_err(|error| {
            // The parser's own message quotes the line, which may hold a seed.
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text
                .bytes()
                .take(offset)
                .filter(|&byte| byte == b'\n')
                .count();
            format!(
                "line {line_number} is invalid, expected `version`, then [[key]] tables with `id` \
                 (0 to 255) and `seed` (a string of 64 hexadecimal digits)"
            )
        })?;
        if file.version != KEY_FILE_VERSION {
            return Err(format!(
                "version is {}, expected {KEY_FILE_VERSION}",
                file.version
            ));
        }
        if file.entries.is_empty() {
            return Err("expected at least one [[key]] table".to_owned());
        }
        for (index, entry) in file.entries.iter().enumerate() {
            if file.entries[..index]
                .iter()
                .any(|other| other.id == entry.id)
            {
                return Err(format!("two keys have id {}", entry.id));
            }
        }
        let lines = text.split_inclusive('\n');
        file.comments = lines.take_while(|line| line.starts_with('#')).collect();
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn seed_is_random_and_independent_of_the_text_encoding() {
        let parse_seed = |text: &str| KeyFile::parse(text).unwrap().entries[0].seed;
        let text = generate_ohttp_key_file();
        let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        assert_eq!(parse_seed(&text), parse_seed(&windows_text));
        assert_ne!(parse_seed(&text), parse_seed(&generate_ohttp_key_file()));
    }

    #[test]
    fn errors_name_the_cause_and_never_the_seed() {
        let key = format!("[[key]]\nid = 7\nseed = \"{}\"\n", "ab".repeat(32));
        for (text, expected_message) in [
            (format!("version = 2\n{key}"), "version is 2"),
            (format!("version = 1\n{key}{key}"), "two keys have id 7"),
            (
                format!("version = 1\n{}", key.replace("b\"", "\"")),
                "line 4",
            ),
            ("version = 1".to_owned(), "at least one"),
        ] {
            assert!(
                KeyFile::parse(&text)
                    .err()
                    .unwrap()
                    .contains(expected_message)
            );
        }
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let mut bytes = format!("version = 1\n{key}").into_bytes();
            let index = random.random_range(0..bytes.len());
            bytes[index] = random.random_range(0..128);
            bytes.truncate(random.random_range(0..2 * bytes.len()));
            if let Err(message) = KeyFile::parse(str::from_utf8(&bytes).unwrap()) {
                assert!(!message.contains("abab"), "{message}");
            }
        }
    }
}
