//! The entry points of the `spool_file` fuzz target.

use asterism_protocol::Epoch;
use asterism_storage::{Disk, MemoryDisk};
use asterism_witness::{Verdict, VersionReport, VersionTable};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::data::directory::{create_file, load_files};
use crate::data::segment::{SegmentReader, SkipPolicy, read_segment};
use crate::data::version::SavedVersion;
use crate::data::{FileDecoder, FileId, Layout};
use crate::message::{
    CommitNotice, FingerprintStatus, LookupExtension, PollResponse, RecoveredCommits, Request,
    UploadStatus, decode_message, decode_poll_response, encode_message,
};

/// Loads and reads `input` as a spool file. It corrects the header's checksum first.
pub fn check_file(input: &[u8]) {
    let header = [input.len() as u32, crc32fast::hash(input)].map(u32::to_le_bytes);
    SavedVersion::decode(&[header.as_flattened(), input].concat());
    let mut pages = input.to_vec();
    correct_checksum(&mut pages);
    pages.resize(
        pages
            .len()
            .next_multiple_of(asterism_storage::DIRECT_IO_ALIGNMENT_BYTES),
        0,
    );
    let (disk, mut files) = (MemoryDisk::new(0), Vec::new());
    let id = FileId {
        epoch: Epoch::new(0),
        suffix: [0; 16],
    };
    load_files(&disk, drop).expect("the disk is empty");
    create_file(&disk, id, &pages).expect("the disk has no fault");
    let result = load_files(&disk, |file| files.push(file));
    let (Ok(_), Some(loaded)) = (result, files.pop()) else {
        return;
    };
    if let Layout::Segment { .. } = loaded.header.layout {
        let file = disk.open_file(&loaded.id.to_path()).expect("it was loaded");
        let mut reader = SegmentReader::new(FileDecoder::open(&*file).expect("it was loaded"));
        let indexes = loaded.trimmed_count..loaded.envelope_count;
        let result = reader.read_envelopes(
            || Ok(file.clone()),
            indexes,
            SkipPolicy::Never,
            &mut Default::default(),
        );
        let is_verified = read_segment(&disk, loaded.id).is_ok();
        assert!(
            result.is_ok() || !is_verified,
            "a verified segment is unreadable"
        );
    }
}

/// Panics unless `input` is refused, or decodes to a message that is no larger.
pub fn check_message(input: &[u8]) {
    fn check_type<T: Serialize + DeserializeOwned>(input: &[u8]) {
        if let Ok((message, payload)) = decode_message::<T>(&Bytes::copy_from_slice(input)) {
            assert!(encode_message(&message).len() + payload.len() <= input.len());
        }
    }
    check_type::<Request>(input);
    check_type::<PollResponse>(input);
    check_type::<Option<FingerprintStatus>>(input);
    check_type::<RecoveredCommits>(input);
    check_type::<LookupExtension>(input);
    check_type::<Vec<UploadStatus>>(input);
    check_type::<Vec<CommitNotice>>(input);
    decode_poll_response(&Bytes::copy_from_slice(input));
    if let Some(report) = VersionReport::decode(input) {
        assert!(report.encode().len() <= input.len());
        let mut table = VersionTable::default();
        // A report that a witness has stored never conflicts with itself.
        let verdicts = [(); 2].map(|()| table.apply_report(&report, None, 0));
        assert_ne!(verdicts[1], Ok(Verdict::Conflict));
    }
}

fn correct_checksum(file: &mut [u8]) -> Option<()> {
    const LENGTH_OFFSET: usize = 24;
    let length = u32::from_le_bytes(*file.get(LENGTH_OFFSET..)?.first_chunk()?);
    let (header, body) = file.split_at_mut_checked(LENGTH_OFFSET + 4 + length as usize)?;
    *body.first_chunk_mut()? = crc32fast::hash(header).to_le_bytes();
    Some(())
}
