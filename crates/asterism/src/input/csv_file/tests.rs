use super::*;

const COLUMNS: [&str; 2] = ["client_id", "locale"];

fn read_rows(contents: &[u8], expected_columns: &[&str]) -> Result<Vec<[String; 2]>> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, contents)?;
    let mut csv = CsvFile::open(file.path(), expected_columns, None)?;
    let indexes = [csv.find_column(COLUMNS[0])?, csv.find_column(COLUMNS[1])?];
    let mut rows = Vec::new();
    while csv.advance_record()? {
        rows.push(indexes.map(|index| csv.record()[index].to_owned()));
    }
    Ok(rows)
}

#[test]
fn saved_variants_give_the_same_rows() {
    let utf16: Vec<u8> = "\u{feff}client_id\tlocale\r\n1\té\r\n2\tb\r\n"
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let variants = [
        "client_id,locale\n1,é\n2,b",
        "\u{feff}Client ID;LOCALE\r\n1;é\r\n;\r\n\r\n2;b\r\n",
        "sep=;\nclientId;locale\n1;é\n2;b\n",
        "Weekly export,,\n,,\nlocale,note,client-id,\né,x,1,\nb,y,2,\n",
        "client_id, \"locale\"\n1, é \n2, \"b\"\n",
        ",client_id,locale\n0,1,é\n1,2,b\n",
        "client_id,locale,|tags|\n1,é,|x|\n2,b,|x|y|\n",
        "|tags|,client_id,locale\n|x|,1,é\n|x|y|,2,b\n",
        "client_id|locale\r1|é\rclient_id|locale\r2|b\r",
    ];
    for contents in variants.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
        for expected_columns in [&COLUMNS[..], &COLUMNS[..1]] {
            let rows = read_rows(contents, expected_columns).unwrap();
            assert_eq!(
                rows,
                [["1", "é"], ["2", "b"]],
                "{}",
                contents.escape_ascii()
            );
        }
    }
}

#[test]
fn values_are_exact() {
    let rows = read_rows(
        b"client_id,locale\n1, a \n2,\n3,\"x,\"\"y\n\"\n4,007\n",
        &COLUMNS,
    )
    .unwrap();
    let values: Vec<_> = rows.iter().map(|[_, value]| value).collect();
    assert_eq!(values, [" a ", "", "x,\"y\n", "007"]);
}

#[test]
fn quoted_value_cannot_replace_the_header() {
    let value = "a\nclient_id;locale\n2;b\n3;c";
    let contents = format!("client_id,locale\n1,\"{value}\"\n");
    let rows = read_rows(contents.as_bytes(), &COLUMNS).unwrap();
    assert_eq!(rows, [["1", value]]);
}

#[test]
fn errors_name_the_cause_and_the_line() {
    let cases: [(&[u8], &str); 6] = [
        (b"\n\n", "is empty"),
        (
            b"client_id,language\n1,a\n",
            "no column \"locale\"; its columns are: client_id, language",
        ),
        (
            b"client_id,locale,Locale\n1,a,b\n",
            "more than one column \"locale\"",
        ),
        (
            b"client_id,locale\r\n1,a\r\n\r\n2\r\n",
            "line 4: the row has 1 fields, expected 2",
        ),
        (
            b"client_id,locale\n1,a,b\n",
            "line 2: the row has 3 fields, expected 2",
        ),
        (
            b"client_id,locale\n1,a\n2,\xe9\n",
            "line 3: the text is not UTF-8",
        ),
    ];
    for (contents, expected) in cases {
        let message = read_rows(contents, &COLUMNS).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn unclosed_quote_is_refused_instead_of_absorbing_rows() {
    for later_rows in ["2,b,\n3,c,\n", "2,b,\n3,c,\"y\"\n", "2,b,6\" wide\n3,c,\n"] {
        let contents = format!("client_id,locale,note\n0,a,\"x\r\n\"\"\"\r\n1,a,\"x\n{later_rows}");
        let error = read_rows(contents.as_bytes(), &COLUMNS).unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.contains("line 4: a field's opening quote"),
            "{message}"
        );
    }
}

#[test]
fn row_size_is_limited() {
    let build_file = |size_bytes: usize| {
        format!(
            "client_id,locale\r\n1,{}\r\n2,b\r\n",
            "a".repeat(size_bytes - 2)
        )
    };
    let limit_bytes = validator::MAX_ROW_BYTES;
    let rows = read_rows(build_file(limit_bytes).as_bytes(), &COLUMNS).unwrap();
    assert_eq!(rows.len(), 2);
    let error = read_rows(build_file(limit_bytes + 1).as_bytes(), &COLUMNS).unwrap_err();
    let message = format!("{error:#}");
    assert!(
        message.contains("line 2: the row exceeds 1048576 bytes"),
        "{message}"
    );
}

#[test]
fn mutated_files_give_rows_or_an_error() {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    for seed in 0..1000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut contents = b"Title\nclient_id, locale\n1, \"a\"\n\n2,b\n".to_vec();
        for _ in 0..3 {
            let index = rng.random_range(..contents.len());
            contents[index] = *b",;\"\r\n \xff\xfe\0".choose(&mut rng).unwrap();
        }
        contents.truncate(rng.random_range(..=contents.len()));
        let row_count = read_rows(&contents, &COLUMNS).map_or(0, |rows| rows.len());
        assert!(row_count <= 3, "seed={seed}");
    }
}

#[test]
fn concatenated_exports_with_byte_order_marks_give_only_their_rows() {
    for header in ["client_id,locale", "\"client_id\",\"locale\""] {
        let contents = format!("\u{feff}{header}\n1,a\n\u{feff}{header}\n2,b\n");
        let rows = read_rows(contents.as_bytes(), &COLUMNS).unwrap();
        assert_eq!(rows, [["1", "a"], ["2", "b"]]);
    }
}

#[test]
fn concatenated_sorted_and_truncated_files_are_refused_with_the_line() {
    let cases = [
        (
            "client_id,locale\n1,a\nclient_id,locale,x\n2,b,c\n3,b,c\n",
            "line 3: the line is a header",
        ),
        (
            "client_id,locale\n1,a\nlocale,client_id\nb,2\n",
            "line 3: the line is a header",
        ),
        (
            "client_id,locale\n1,a\nclient_id,platform\n2,b\n",
            "line 3: the line is a header",
        ),
        (
            "client_id,x,y\n1,a,b\nclient_id,locale\n2,b\n",
            "no column \"locale\"",
        ),
        (
            "0a,a\nb1,a\nclient_id,locale\nf0,a\n",
            "line 1: the line looks like a row",
        ),
        (
            "al,x\nbo,y\nclient_id,locale\ndi,z\n",
            "line 1: the line looks like a row",
        ),
        (
            "0a,a,\nclient_id,locale,note\nf0,a,\n",
            "line 1: the line looks like a row",
        ),
        (
            "c1,a,\nclient_id,locale,note\nc2,b,x\n",
            "line 1: the line looks like a row",
        ),
        (
            &("al,\n".repeat(11) + "client_id,locale\nbo,b\n"),
            "line 11: the line looks like a row",
        ),
        (
            &("#al,a,\n".repeat(11) + "client_id,locale,note\nbo,b,x\n"),
            "line 1: the line looks like a row",
        ),
        (
            "client_id,locale,note\n1,a,b\nuser,note,locale\n2,b,a\n",
            "line 3: the line is a header",
        ),
        (
            "al,a,\nclient_id,locale,note\nbo,a,x\n",
            "line 1: the line looks like a row",
        ),
        (
            "client_id,locale,\n1,12,5,\n2,12,5,\n",
            "line 2: the row has 4 fields",
        ),
        (
            "May,\nclient_id,locale\n1,a\nJune,\n\nclient_id,locale\n2,b\n",
            "line 6: the header repeats",
        ),
        (
            "client_id,locale\n1,\"es-MX\"\n2,\"es",
            "line 3: a field's opening quote",
        ),
    ];
    for (contents, expected) in cases {
        let result = read_rows(contents.as_bytes(), &COLUMNS).map_err(|error| format!("{error:#}"));
        assert!(
            result
                .as_ref()
                .is_err_and(|message| message.contains(expected)),
            "{contents:?}: {result:?}"
        );
    }
}

#[test]
fn many_comment_lines_are_titles() {
    let contents = "# A comment\n".repeat(12) + "client_id,locale\n1,a\n";
    assert_eq!(
        read_rows(contents.as_bytes(), &COLUMNS).unwrap(),
        [["1", "a"]]
    );
}

#[test]
fn some_values_may_equal_column_names() {
    let contents = b"client_id,locale,note\n1,locale,x\n2,client id,\n";
    let rows = read_rows(contents, &COLUMNS).unwrap();
    assert_eq!(rows, [["1", "locale"], ["2", "client id"]]);
}

#[test]
fn ambiguous_rows_are_refused_with_their_line_under_any_line_break() {
    for (contents, expected) in [
        (
            "client_id,locale\n1,a\n2,\"Pixel\" 7\n",
            "line 3: text follows",
        ),
        ("client_id,locale\n1,a\n2\n", "line 3: the row has 1 fields"),
        (
            "client_id,locale,\n1,a,x\n2,b,\n",
            "line 2: the row has 3 fields",
        ),
    ] {
        for line_break in ["\n", "\r\n", "\r"] {
            let result = read_rows(contents.replace('\n', line_break).as_bytes(), &[]);
            let message = format!("{:#}", result.unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}

#[test]
fn surplus_field_is_refused_even_if_the_last_field_is_empty() {
    let error = read_rows(b"client_id,locale,note\n1,1,250,\n", &COLUMNS).unwrap_err();
    let expected = "line 2: the row has 4 fields, expected 3";
    assert!(error.to_string().contains(expected), "{error}");
}

#[test]
fn header_of_another_encoding_or_delimiter_is_refused() {
    let units = || "client_id,locale\n1,a".encode_utf16();
    for (contents, expected) in [
        (units().flat_map(u16::to_be_bytes).collect(), "NUL bytes"),
        (units().flat_map(u16::to_le_bytes).collect(), "NUL bytes"),
        (
            b"client_id,locale;;\r\n1,a;;\r\n".to_vec(),
            "\"locale;;\" starts or ends",
        ),
        (
            b"|client_id,locale\n|1,a\n".to_vec(),
            "\"|client_id\" starts or ends",
        ),
    ] {
        let error = read_rows(&contents, &COLUMNS).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn delimiter_in_a_comment_or_at_the_end_of_only_the_header_is_accepted() {
    let comments = "# column: text, optional\n".repeat(11);
    for (header, last_column) in [
        (comments + "client_id,locale,delta", "delta"),
        ("client_id,locale,\"|delta|\"".into(), "|delta|"),
    ] {
        let shape = read_shape(&(header + "\n1,a,5\n2,b,6\n"), None).unwrap();
        assert_eq!(shape, (format!("client_id,locale,{last_column}"), 2));
    }
}

/// Returns the column names and the row count of a file without a key column.
fn read_shape(contents: &str, delimiter: Option<u8>) -> Result<(String, usize)> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, contents)?;
    let mut csv = CsvFile::open(file.path(), &COLUMNS[..1], delimiter)?;
    let mut row_count = 0;
    while csv.advance_record()? {
        row_count += 1;
    }
    Ok((csv.columns().join(","), row_count))
}

#[test]
fn delimiter_inside_values_does_not_turn_the_header_into_a_title() {
    for contents in ["a,b\nen;q=1,\nde;q=2,x\n", "sep=;\na;b\nx;y\nx;z\n"] {
        assert_eq!(read_shape(contents, None).unwrap(), ("a,b".into(), 2));
    }
    let contents = "agent\nx;y\nv;w\n";
    let error = read_shape(contents, None).unwrap_err();
    assert!(error.to_string().contains("--delimiter"), "{error}");
    assert_eq!(
        read_shape(contents, Some(b',')).unwrap(),
        ("agent".into(), 2)
    );
}

#[test]
fn quoted_empty_value_of_the_only_column_is_a_row() {
    let shape = read_shape("engine\r\nddg\r\n\"\"\r\n\r\n\"\"\r\n", None).unwrap();
    assert_eq!(shape, ("engine".into(), 3));
}

#[test]
fn file_of_another_type_is_named() {
    let cases: [(&[u8], &str); 5] = [
        (b"PK\x03\x04\x14\0", "ZIP archive"),
        (b"\x1f\x8b\x08\0", "gzip"),
        (b"PAR1\x15\x04", "Parquet"),
        (
            b"[\n  {\n    \"client_id\": 1,\n    \"locale\": \"a\"\n  }\n]",
            "JSON",
        ),
        (
            b"\xef\xbb\xbf{\"client_id\": 1, \"locale\": \"a\"}\n",
            "JSON",
        ),
    ];
    for (contents, expected) in cases {
        let message = read_rows(contents, &COLUMNS).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
