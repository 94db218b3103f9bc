mod metrics;

use asterism_client::{Client, ClientError, parse_metrics};
use metrics::*;

fn main() -> Result<(), ClientError> {
    let client = Client::open_for_test(parse_metrics(DEFINITIONS)?)?;
    let recorder = &client.recorder();
    let (locale, platform) = ("es", "linux");
    LanguageMetric { locale, platform }.record(recorder)?;
    let keywords = ClassMetric {
        self_: "a",
        in_: "b",
        client: ClientLabel::Default,
        type_: ClassTypeLabel::Init,
    };
    keywords.record(recorder)?;
    for argument in std::env::args().skip(1) {
        let parse_byte = |index| u8::from_str_radix(&argument[index..][..2], 16).unwrap();
        let bytes = Vec::from_iter((0..argument.len()).step_by(2).map(parse_byte));
        let type_ = QuotesAndMoreTypeLabel::from_text(str::from_utf8(&bytes).unwrap());
        QuotesAndMoreMetric { type_ }.record(recorder)?;
    }
    LaunchesMetric {}.add(recorder, 1)?;
    client.apply_batch(&[LaunchesMetric {}.to_recording(6)])?;
    BytesMetric { amount_: "up" }.add(recorder, -3)?;
    TabsMetric { count: 42 }.set(recorder)?;
    ZoomMetric { factor: 1.5 }.set(recorder)?;
    assert_eq!(ClassTypeLabel::from_text("absent"), None);
    // INVALID CALLS
    for measurement in client.list_pending() {
        print!("{}", measurement.metric_name);
        for value in measurement.values {
            print!(" ");
            value.bytes().for_each(|byte| print!("{byte:02x}"));
        }
        println!();
    }
    Ok(())
}
