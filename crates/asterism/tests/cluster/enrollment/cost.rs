//! Measures what tokens add to the servers' CPU time and bytes. It needs a network namespace of its own,
//! because it counts all bytes on loopback. `ASTERISM_BINARY` selects a release build.

use std::time::Duration;

use asterism_envelope::UPLOAD_PATH;
use asterism_token::Token;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Deployment, RELAY_NAMES, build_elements, build_random_upload};

const ENROLLMENT_COUNT: usize = 1250;
const SESSION_COUNT: usize = 16 * ENROLLMENT_COUNT;
const SESSION_INTERVAL: Duration = Duration::from_micros(500);

impl Deployment {
    /// Returns the CPU microseconds of the processes `names`, and the bytes of all packets.
    fn read_counters(&self, names: &[&str]) -> [f64; 2] {
        let read_ticks = |name: &&str| -> f64 {
            let text = self.cluster.read_process_file(name, "stat");
            (text.split(' ').skip(13).take(2))
                .map(|field| field.parse::<f64>().unwrap())
                .sum()
        };
        let devices = std::fs::read_to_string("/proc/net/dev").unwrap();
        let bytes = devices
            .split_once("lo:")
            .unwrap()
            .1
            .split_whitespace()
            .next();
        [
            names.iter().map(read_ticks).sum::<f64>() * 1e4,
            bytes.unwrap().parse().unwrap(),
        ]
    }

    fn average_counters(&self, names: &[&str], before: [f64; 2], count: usize) -> [f64; 2] {
        let after = self.read_counters(names);
        [0, 1].map(|index| (after[index] - before[index]) / count as f64)
    }

    async fn measure_sessions(&self, tokens: &[Token]) -> [f64; 2] {
        let (urls, elements, start) = (
            self.cluster.load_file().relay_urls,
            build_elements(18),
            Instant::now(),
        );
        let run_session = async |index: usize| {
            sleep_until(start + SESSION_INTERVAL * index as u32).await;
            let (url, token) = (&urls[index % urls.len()], tokens.get(index).copied());
            assert_eq!(self.send_evaluation(url, token, &elements).await, 200);
            let url = format!("{url}{UPLOAD_PATH}");
            assert_eq!(
                self.get_final_status(&url, token, &build_random_upload())
                    .await,
                200
            );
        };
        let before = self.read_counters(&RELAY_NAMES);
        stream::iter(0..SESSION_COUNT)
            .for_each_concurrent(400, run_session)
            .await;
        sleep(Duration::from_secs(3)).await;
        self.average_counters(&RELAY_NAMES, before, SESSION_COUNT)
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measures"]
async fn measure_token_cost() {
    for mode in ["off", "required"].repeat(3) {
        let mut deployment = Deployment::create(&format!("--tls --enrollment {mode}")).await;
        if let Ok(path) = std::env::var("ASTERISM_BINARY") {
            deployment.cluster.directory.binary = path.into();
        }
        deployment.start_missing_processes().await;
        let mut tokens = Vec::new();
        for has_handshake in [false, true].into_iter().filter(|_| mode == "required") {
            let before = deployment.read_counters(&["issuer"]);
            for _ in 0..ENROLLMENT_COUNT / 2 {
                if has_handshake {
                    deployment.http = deployment.cluster.create_http_client();
                }
                tokens.extend(deployment.enroll(&format!("{:036}", tokens.len())).await);
            }
            let [cpu_us, bytes] =
                deployment.average_counters(&["issuer"], before, ENROLLMENT_COUNT / 2);
            println!(
                "issuance of 16 tokens, handshake {has_handshake}: {cpu_us:.0} µs, {bytes:.0} B"
            );
        }
        let [cpu_us, bytes] = deployment.measure_sessions(&tokens).await;
        println!("session with mode {mode}: {cpu_us:.1} µs of the relays, {bytes:.0} B");
    }
}
