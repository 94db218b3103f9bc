//! The substring search of values, which ignores letter case and Unicode composition.

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use memchr::memmem::Finder;

pub struct Search(Finder<'static>);

impl Search {
    pub fn new(term: &str) -> Self {
        let mut folded = Vec::new();
        fold_text(term.as_bytes(), &mut folded);
        Self(Finder::new(&folded).into_owned())
    }

    /// The term in its folded form.
    pub fn term(&self) -> &str {
        str::from_utf8(self.0.needle()).expect("fold_text writes UTF-8")
    }

    /// `buffer` is scratch space.
    pub fn matches_value(&self, value: &[u8], buffer: &mut Vec<u8>) -> bool {
        fold_text(value, buffer);
        self.0.find(buffer).is_some()
    }
}

/// Replaces `output` with a form of `text` that is equal for all its letter cases and compositions.
fn fold_text(text: &[u8], output: &mut Vec<u8>) {
    output.clear();
    if text.is_ascii() {
        return output.extend(text.iter().map(u8::to_ascii_lowercase));
    }
    let text = String::from_utf8_lossy(text);
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize_iter(text.chars());
    // The upper case joins ß with ss and ς with σ. Only its lower case leads there from ẞ.
    let folded = decomposed
        .flat_map(char::to_lowercase)
        .flat_map(char::to_uppercase)
        .flat_map(char::to_lowercase);
    // Composed, a letter does not match the same letter with an accent.
    for character in ComposingNormalizerBorrowed::new_nfc().normalize_iter(folded) {
        output.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
    }
}
