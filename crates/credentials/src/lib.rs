//! Reads the files that hold a server's credentials. No error quotes their content.

#![forbid(unsafe_code)]

mod pem_file;
mod reload;
mod text;
mod token_file;

pub use pem_file::{TlsFileError, read_certificate_chain, read_private_key};
pub use reload::watch_files;
pub use text::{decode_text, read_text_file};
pub use token_file::{BearerToken, TokenFile, TokenFileError, is_valid_token};
