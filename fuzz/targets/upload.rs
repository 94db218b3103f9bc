//! The messages between a client, a relay and a collector. Each has exactly one encoding.

#![no_main]

use asterism_envelope::{
    BatchQuery, ConfigurationResponse, EpochConfiguration, MAX_ENVELOPE_COUNT, Upload,
    parse_plaintext,
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(upload) = Upload::parse(input) {
        assert_eq!(upload.encode(), input);
        let sizes = Vec::from_iter(upload.split_envelopes().map(|bytes| 2 + bytes.len()));
        assert!(sizes.len() <= MAX_ENVELOPE_COUNT);
        assert_eq!(sizes.iter().sum::<usize>(), upload.envelopes.len());
    }
    if let Ok(report) = parse_plaintext(input) {
        assert!(input[2..].starts_with(report));
    }
    if let Some(query) = str::from_utf8(input).ok().and_then(BatchQuery::parse) {
        assert_eq!(BatchQuery::parse(&query.to_string()), Some(query));
    }
    if let Ok(configuration) = ConfigurationResponse::parse(input)
        .and_then(|response| response.documents[0].parse_unverified())
    {
        // A relay computes times from a configuration whose signature it cannot verify.
        let EpochConfiguration {
            schedule, epoch, ..
        } = configuration;
        assert!(schedule.start_ms(epoch) <= schedule.close_ms(epoch));
    }
});
