//! String literals and comments in which any text stays text.

/// How a language writes a character by its number.
#[derive(Clone, Copy, PartialEq)]
pub enum EscapeSyntax {
    /// `\u{1f600}`, in Rust, Swift and TypeScript.
    Braces,
    /// `\ud83d\ude00`. A dollar sign would start an interpolation.
    Kotlin,
    /// `\U0001f600`.
    Python,
}

/// Returns a string literal of `text`.
pub fn quote_text(text: &str, syntax: EscapeSyntax) -> String {
    let mut literal = String::from('"');
    for symbol in text.chars() {
        match (symbol, syntax) {
            ('"' | '\\', _) | ('$', EscapeSyntax::Kotlin) => literal.extend(['\\', symbol]),
            _ if is_visible(symbol) => literal.push(symbol),
            (_, EscapeSyntax::Braces) => literal.extend(symbol.escape_unicode()),
            (_, EscapeSyntax::Python) => literal += &format!("\\U{:08x}", u32::from(symbol)),
            (_, EscapeSyntax::Kotlin) => {
                for unit in symbol.encode_utf16(&mut [0; 2]) {
                    literal += &format!("\\u{unit:04x}");
                }
            }
        }
    }
    literal + "\""
}

/// Returns `text` as one line that neither ends its comment nor starts a nested one.
pub fn format_comment(text: &str) -> String {
    let visible = text.replace(|symbol| !is_visible(symbol), " ");
    let line = Vec::from_iter(visible.split_whitespace()).join(" ");
    line.replace("*/", "* /").replace("/*", "/ *")
}

/// Excludes line separators and the controls of text direction, which compilers refuse.
fn is_visible(symbol: char) -> bool {
    symbol == ' ' || symbol.is_ascii_graphic() || symbol.is_alphanumeric()
}
