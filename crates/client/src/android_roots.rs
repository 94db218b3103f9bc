//! Android's root certificates, read from its files. There, rustls's platform verifier takes no
//! further roots, and panics unless the application has given it a JNI context.

use std::fs;
use std::path::Path;

/// The first has the updatable certificates of Android 14 and later.
#[cfg(target_os = "android")]
pub const ROOT_DIRECTORIES: [&str; 2] = [
    "/apex/com.android.conscrypt/cacerts",
    "/system/etc/security/cacerts",
];

/// Returns the files of the first of `directories` that has any.
pub fn read_roots(directories: &[impl AsRef<Path>]) -> String {
    let read_directory = |directory| {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let files = entries.filter_map(|entry| fs::read(entry.path()).ok());
        String::from_iter(files.map(|bytes| String::from_utf8_lossy(&bytes).into_owned() + "\n"))
    };
    let mut texts = directories.iter().map(read_directory);
    texts.find(|text| !text.is_empty()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HttpTransport;

    #[test]
    fn roots_come_from_the_first_directory_with_files_in_the_format_of_android() {
        let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let certified = rcgen::generate_simple_self_signed(["ca.invalid".into()]).unwrap();
        let file = certified.cert.pem() + "Certificate:\n    Data:\n        Version: 3 (0x2)";
        for name in ["01419da9.0", "04f60c28.0"] {
            fs::write(directories[1].path().join(name), &file).unwrap();
        }
        fs::write(directories[2].path().join("outdated.0"), &file).unwrap();
        let pem = read_roots(&directories);
        assert_eq!(pem.matches("\n-----BEGIN CERTIFICATE").count(), 1);
        HttpTransport::with_root_certificates(pem.as_bytes()).unwrap();
    }
}
