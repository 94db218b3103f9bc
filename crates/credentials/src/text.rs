//! Text files as editors and shells save them.

use std::path::Path;

use zeroize::Zeroizing;

/// Decodes UTF-8, or the encoding that a byte order mark declares. Invalid bytes become U+FFFD,
/// which no secret contains.
pub fn decode_text(bytes: &[u8]) -> Zeroizing<String> {
    Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned())
}

/// Reads `path` with [`decode_text`].
pub fn read_text_file(path: &Path) -> std::io::Result<Zeroizing<String>> {
    Ok(decode_text(&Zeroizing::new(std::fs::read(path)?)))
}

#[cfg(test)]
mod tests {
    use crate::read_certificate_chain;

    #[test]
    fn pem_file_of_a_windows_editor_or_shell_is_read() {
        let text = "\u{feff}-----BEGIN CERTIFICATE-----\r\nAQID\r\n-----END CERTIFICATE-----\r\n";
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for contents in [text.as_bytes(), &utf16] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, contents).unwrap();
            assert_eq!(*read_certificate_chain(file.path()).unwrap()[0], [1, 2, 3]);
        }
    }
}
