//! Proves that `ladder_step_avx2.s` performs exactly the operations of the ladder step's formula.
//!
//! Both run on expressions instead of numbers, and equal expressions have one number. So the interval
//! analysis of the formula covers the assembly, and the program that ordered it need not be trusted.

use std::cell::RefCell;
use std::collections::HashMap;

use crate::field::lazy::Product;
use crate::field::{Element, FmaMultiplier};
use crate::montgomery::LadderPoints;
use crate::vector::x86::{STEP_CONSTANTS, STEP_SPILL_COUNT};
use crate::vector::{MultiplyFloat, Vector, Words};

const ASSEMBLY: &str = include_str!("../vector/ladder_step_avx2.s");
const POINT_LIMB_COUNT: usize = 20;

/// An operation's name and its operands, or the name of an input.
type Operation = (String, Vec<Expression>);
/// By the name of a register or of a memory operand.
type Locations = HashMap<String, Expression>;

thread_local! {
    static OPERATIONS: RefCell<Vec<Operation>> = const { RefCell::new(Vec::new()) };
}

/// An index in `OPERATIONS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Expression(usize);

impl Expression {
    fn new(name: &str, operands: &[Self]) -> Self {
        let mut operation = (name.to_owned(), operands.to_vec());
        if matches!(name, "add" | "fmadd" | "fmsub") {
            operation.1[..2].sort();
        }
        OPERATIONS.with_borrow_mut(|operations| {
            let index = operations.iter().position(|other| *other == operation);
            Self(index.unwrap_or_else(|| {
                operations.push(operation);
                operations.len() - 1
            }))
        })
    }
}

macro_rules! define_unused_methods {
    ($(fn $name:ident($($parameter:tt)*) -> $output:ty;)*) => {$(
        fn $name($($parameter)*) -> $output {
            unreachable!("the step does not call {}", stringify!($name))
        }
    )*};
}

impl Vector for Expression {
    const LANE_COUNT: usize = 4;

    fn call<T>(function: impl FnOnce() -> T) -> T {
        function()
    }

    fn splat(word: u64) -> Self {
        let is_equal = |&constant: &_| bytemuck::cast::<_, [u64; 4]>(constant) == [word; 4];
        match STEP_CONSTANTS.iter().position(is_equal) {
            Some(index) => Self::new(&format_address("rcx", index), &[]),
            None => Self::new(&f64::from_bits(word).to_string(), &[]),
        }
    }

    fn select(self, if_set: Self, if_clear: Self) -> Self {
        Self::new("select", &[if_clear, if_set, self])
    }

    define_unused_methods! {
        fn from_words(_: &Words) -> Self;
        fn to_words(self) -> Words;
        fn add(self, _: Self) -> Self;
        fn subtract(self, _: Self) -> Self;
        fn and(self, _: Self) -> Self;
        fn or(self, _: Self) -> Self;
        fn shift_left(self, _: u32) -> Self;
        fn shift_right(self, _: u32) -> Self;
        fn compare_equal(self, _: Self) -> Self;
    }
}

impl MultiplyFloat for Expression {
    fn add_float(self, other: Self) -> Self {
        Self::new("add", &[self, other])
    }

    fn subtract_float(self, other: Self) -> Self {
        Self::new("sub", &[self, other])
    }

    fn add_rounded_product(self, left: Self, right: Self) -> Self {
        Self::new("fmadd", &[left, right, self])
    }

    fn subtract_from_product(self, left: Self, right: Self) -> Self {
        Self::new("fmsub", &[left, right, self])
    }

    fn round(self) -> Self {
        Self::new("round", &[self])
    }
}

fn format_address(register: &str, index: usize) -> String {
    format!("[{register}+{}]", 32 * index)
}

fn list_addresses(register: &str, count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|index| format_address(register, index)))
}

/// Returns the limbs of the points after a step.
fn run_formula() -> Vec<Expression> {
    let get_input = |register, index| Expression::new(&format_address(register, index), &[]);
    let get_element = |register, index: usize| {
        Element(std::array::from_fn(|limb| {
            get_input(register, 5 * index + limb)
        }))
    };
    let mut points = LadderPoints::<FmaMultiplier<Expression>> {
        x_2: Product::new(&get_element("rdi", 0)),
        z_2: Product::new(&get_element("rdi", 1)),
        x_3: Product::new(&get_element("rdi", 2)),
        z_3: Product::new(&get_element("rdi", 3)),
    };
    points.run_step(&get_element("rsi", 0).0, get_input("rdx", 0));
    let LadderPoints { x_2, z_2, x_3, z_3 } = points;
    let elements = [
        x_2.to_element(),
        z_2.to_element(),
        x_3.to_element(),
        z_3.to_element(),
    ];
    elements.map(|element| element.0).concat()
}

/// Returns the limbs of the points after `assembly`.
fn run_assembly(assembly: &str) -> Vec<Expression> {
    let points = list_addresses("rdi", POINT_LIMB_COUNT);
    let inputs = [("rsi", 5), ("rdx", 1), ("rcx", STEP_CONSTANTS.len())];
    let inputs = inputs
        .map(|(register, count)| list_addresses(register, count))
        .concat();
    let inputs = inputs.iter().chain(&points);
    let mut locations =
        Locations::from_iter(inputs.map(|name| (name.clone(), Expression::new(name, &[]))));
    let registers = Vec::from_iter((0..16).map(|index| format!("ymm{index}")));
    let writable = [
        registers,
        points.clone(),
        list_addresses("rax", STEP_SPILL_COUNT),
    ]
    .concat();
    for line in assembly.lines().filter(|line| !line.starts_with("//")) {
        let (mnemonic, operands) = line.split_once(' ').unwrap();
        let operands = Vec::from_iter(operands.split(", "));
        let read_operand = |index: usize| {
            let value = locations.get(operands[index]);
            *value.unwrap_or_else(|| panic!("`{line}` reads an undefined location"))
        };
        let apply = |name, indexes: &[usize]| {
            Expression::new(
                name,
                &Vec::from_iter(indexes.iter().copied().map(read_operand)),
            )
        };
        let result = match (mnemonic, operands.len()) {
            ("vmovapd", 2) => read_operand(1),
            ("vaddpd", 3) => apply("add", &[1, 2]),
            ("vsubpd", 3) => apply("sub", &[1, 2]),
            // Subtracting +0 changes no product.
            ("vmulpd", 3) => {
                Expression::splat(0).subtract_from_product(read_operand(1), read_operand(2))
            }
            ("vfmadd132pd" | "vfmsub132pd", 3) => apply(&mnemonic[1..6], &[0, 2, 1]),
            ("vfmadd213pd" | "vfmsub213pd", 3) => apply(&mnemonic[1..6], &[1, 0, 2]),
            ("vfmadd231pd" | "vfmsub231pd", 3) => apply(&mnemonic[1..6], &[1, 2, 0]),
            // The mode 8 rounds to the nearest integer.
            ("vroundpd", 3) if operands[2] == "8" => apply("round", &[1]),
            ("vpblendvb", 4) => apply("select", &[1, 2, 3]),
            _ => panic!("`{line}` is not a known instruction"),
        };
        assert!(
            writable.iter().any(|name| name == operands[0]),
            "`{line}` writes elsewhere"
        );
        locations.insert(operands[0].to_owned(), result);
    }
    Vec::from_iter(points.iter().map(|name| locations[name]))
}

#[test]
fn assembly_performs_the_operations_of_the_formula() {
    assert_eq!(run_assembly(ASSEMBLY), run_formula());
}

#[test]
fn proof_rejects_a_changed_instruction() {
    for (correct, wrong) in [
        ("vaddpd", "vsubpd"),
        ("vfmadd231pd", "vfmadd213pd"),
        ("[rsi+0]", "[rsi+32]"),
    ] {
        assert_ne!(
            run_assembly(&ASSEMBLY.replacen(correct, wrong, 1)),
            run_formula(),
            "{correct}"
        );
    }
}

#[test]
#[should_panic(expected = "writes elsewhere")]
fn proof_rejects_a_write_beyond_the_spills() {
    let address = format_address("rax", STEP_SPILL_COUNT);
    run_assembly(&format!("{ASSEMBLY}vmovapd {address}, ymm0"));
}

#[test]
#[ignore = "prints the input of experiments/schedule_ladder.rs; add --nocapture"]
fn print_operations() {
    let limbs = run_formula();
    for (name, operands) in OPERATIONS.take() {
        let operands = String::from_iter(operands.iter().map(|operand| format!(" {}", operand.0)));
        println!("operation {name}{operands}");
    }
    for (address, limb) in list_addresses("rdi", POINT_LIMB_COUNT).iter().zip(limbs) {
        println!("operation store{address} {}", limb.0);
    }
}
