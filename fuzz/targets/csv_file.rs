//! The CSV reader of `submit` and `plan`: any file gives rows or an error, and a well-formed one
//! gives exactly its values.

#![no_main]

// The binary has no library target, so its module is compiled here with the two functions below.
#[expect(dead_code)]
#[path = "../../crates/asterism/src/input/csv_file/mod.rs"]
mod csv_file;

mod terminal {
    pub fn format_list(items: &[String]) -> String {
        items.join(", ")
    }
}

fn open_text(path: &std::path::Path) -> anyhow::Result<impl std::io::Read + Send + use<>> {
    Ok(std::fs::File::open(path)?)
}

const COLUMNS: [&str; 2] = ["client_id", "locale"];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(values) = read_values(input) {
        assert!(values.len() < input.split(|byte| b"\r\n".contains(byte)).count());
    }
    let Ok(text) = str::from_utf8(input) else {
        return;
    };
    let delimiter = b",;\t|"[input.len() % 4];
    let mut writer = csv::WriterBuilder::new()
        .delimiter(delimiter)
        .from_writer(Vec::new());
    writer.write_record(COLUMNS).unwrap();
    let expected = Vec::from_iter(text.split('\0'));
    for (index, value) in expected.iter().enumerate() {
        writer.write_record([&index.to_string(), *value]).unwrap();
    }
    assert_eq!(
        read_values(&writer.into_inner().unwrap()).unwrap(),
        expected
    );
});

fn read_values(contents: &[u8]) -> anyhow::Result<Vec<String>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::io::Write::write_all(&mut &file, contents).unwrap();
    let mut csv = csv_file::CsvFile::open(file.path(), &COLUMNS, None)?;
    let (index, mut values) = (csv.find_column(COLUMNS[1])?, Vec::new());
    while csv.advance_record()? {
        values.push(csv.record()[index].to_owned());
    }
    Ok(values)
}
