//! Tells the keys that the log writes from those of other programs, such as an archive that shares
//! its prefix. A deletion leaves the others alone.

use crate::stream::ObjectId;

/// Returns whether `key` is a stream's object, a wrapped key or a part of a result file.
pub fn is_epoch_object_key(key: &str) -> bool {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|own| own.is_ascii_digit());
    let is_hex = |text: &str, length| {
        text.len() == length && (text.bytes()).all(|own| matches!(own, b'0'..=b'9' | b'a'..=b'f'))
    };
    match *Vec::from_iter(key.split('/')) {
        ["epochs", epoch, "keys", name] => {
            (name.split_once('-')).is_some_and(|(key, recipient)| {
                is_number(epoch) && is_hex(key, 16) && is_hex(recipient, 16)
            })
        }
        ["results", epoch, file, part] => file.split_once('-').is_some_and(|(shard, digest)| {
            [epoch, shard, part].into_iter().all(is_number) && is_hex(digest, 64)
        }),
        _ => ObjectId::parse_key(key).is_some(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_forms_of_the_log_are_its_keys() {
        let (id, digest) = ("0123456789abcdef", "ab".repeat(32));
        for (key, expected) in [
            (format!("epochs/7/keys/{id}-{id}"), true),
            (format!("epochs/7/log/{id}/0000000000000/000"), true),
            (format!("results/7/12-{digest}/0"), true),
            (format!("epochs/7/keys/{id}-{id}.bak"), false),
            (format!("results/7/12-{digest}/notes"), false),
            (format!("results/7/12-{digest}"), false),
            ("results/7/manifest.json".into(), false),
            ("results/7/1-a/0".into(), false),
            ("epochs/7/locale.parquet".into(), false),
            ("closes/0000000007".into(), false),
        ] {
            assert_eq!(is_epoch_object_key(&key), expected, "{key}");
        }
    }
}
