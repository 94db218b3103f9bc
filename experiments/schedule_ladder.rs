//! Orders the operations of the AVX2 ladder step for AMD Zen 3, by simulated annealing, and prints them as assembly.
//!
//! ```sh
//! rustc --edition 2024 -O experiments/schedule_ladder.rs -o target/schedule_ladder
//! cargo test -p asterism-lanes print_operations -- --ignored --nocapture > target/operations.txt
//! target/schedule_ladder SEED MOVE_COUNT < target/operations.txt > crates/lanes/src/vector/ladder_step_avx2.s
//! ```
//!
//! The tests of `asterism-lanes` verify the output. See `journal/ladder-schedule.md`.

const REGISTER_COUNT: usize = 16;
const NONE: usize = u16::MAX as usize;

const DISPATCH_WIDTH: usize = 6;
/// The processor has 64 entries, in two halves that it cannot balance perfectly.
const SCHEDULER_SIZE: u8 = 60;
/// The instructions that can be in flight before the physical registers run out.
const WINDOW_SIZE: usize = 120;
const LOAD_LATENCY: u32 = 8;
const STORE_LATENCY: u32 = 4;
/// The instructions of the previous step that fill the pipeline before the measured one.
const WARMUP_COUNT: usize = 200;

/// These three are in cycles. The costs of an instruction and of the mean wait break ties between orders.
const INSTRUCTION_COST: f64 = 0.2;
const WAIT_COST: f64 = 4.0;
const START_TEMPERATURE: f64 = 0.25;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Input,
    Add,
    Subtract,
    Multiply,
    MultiplyAdd,
    MultiplySubtract,
    Round,
    Select,
    Output,
    Copy,
    Load,
    Spill,
}

/// Its index is the number of its result.
struct Operation {
    kind: Kind,
    operands: Vec<usize>,
    /// Of an input or an output.
    address: String,
}

/// An operation in the order. Bit `i` of `load_mask` keeps operand `i` in a register after its use.
#[derive(Clone, Copy)]
struct Entry {
    value: u16,
    load_mask: u8,
}

#[derive(Clone, Copy)]
struct Instruction {
    kind: Kind,
    /// The result, or the value that is moved.
    value: u16,
    destination: u8,
    /// The register of each operand, or `None` for its location in memory.
    sources: [Option<u8>; 3],
}

fn parse_operations(text: &str) -> Vec<Operation> {
    let mut operations: Vec<Operation> = Vec::new();
    for (_, line) in text
        .lines()
        .filter_map(|line| line.split_once("operation "))
    {
        let mut words = line.split(' ');
        let name = words.next().expect("split returns at least one word");
        let mut operands = Vec::from_iter(
            words.map(|word| word.parse::<usize>().expect("an operand is an index")),
        );
        let kind = match name {
            "add" => Kind::Add,
            "sub" => Kind::Subtract,
            "fmadd" => Kind::MultiplyAdd,
            "fmsub" if operations[operands[2]].address == "0" => Kind::Multiply,
            "fmsub" => Kind::MultiplySubtract,
            "round" => Kind::Round,
            "select" => Kind::Select,
            _ if name.starts_with("store") => Kind::Output,
            _ => Kind::Input,
        };
        operands.truncate(if kind == Kind::Multiply { 2 } else { 3 });
        let address = name.trim_start_matches("store").to_owned();
        operations.push(Operation {
            kind,
            operands,
            address,
        });
    }
    operations
}

/// Assigns registers in one pass. It evicts the value whose next use is last.
struct Allocator<'a> {
    instructions: &'a mut Vec<Instruction>,
    values: [usize; REGISTER_COUNT],
    /// The next three are by value.
    registers: Vec<Option<u8>>,
    is_stored: Vec<bool>,
    next_uses: Vec<u16>,
}

impl Allocator<'_> {
    fn push_move(&mut self, kind: Kind, value: usize, destination: u8, source: Option<u8>) {
        let (value, sources) = (value as u16, [source, None, None]);
        self.instructions.push(Instruction {
            kind,
            value,
            destination,
            sources,
        });
    }

    fn release_register(&mut self, register: u8) {
        let value = std::mem::replace(&mut self.values[usize::from(register)], NONE);
        if value != NONE {
            self.registers[value] = None;
        }
    }

    fn assign_register(&mut self, register: u8, value: usize) {
        self.release_register(register);
        (self.values[usize::from(register)], self.registers[value]) = (value, Some(register));
    }

    /// Returns a register outside `locked_mask` whose value is unused or in memory.
    fn free_register(&mut self, locked_mask: u32, position: usize) -> u8 {
        let mut best = (0, 0);
        for (register, &value) in self.values.iter().enumerate() {
            if locked_mask >> register & 1 == 0 {
                if value == NONE {
                    return register as u8;
                }
                // A value that is in memory already needs no store.
                let distance = usize::from(self.next_uses[value]) + 1 - position;
                best = best.max((
                    distance * (1 + usize::from(self.is_stored[value])),
                    register as u8,
                ));
            }
        }
        let value = self.values[usize::from(best.1)];
        if !std::mem::replace(&mut self.is_stored[value], true) {
            self.push_move(Kind::Spill, value, 0, Some(best.1));
        }
        self.release_register(best.1);
        best.1
    }

    fn push_operation(
        &mut self,
        operation: &Operation,
        entry: Entry,
        next_uses: [u16; 3],
        position: usize,
    ) {
        let (kind, operands) = (operation.kind, &operation.operands[..]);
        let is_fused = matches!(kind, Kind::MultiplyAdd | Kind::MultiplySubtract);
        let mut locked_mask = 0;
        for (&value, next_use) in operands.iter().zip(next_uses) {
            self.next_uses[value] = next_use;
            locked_mask |= self.registers[value].map_or(0, |register| 1 << register);
        }
        // At most one operand stays in memory. A fused operation can overwrite the load of another.
        let (mut memory_index, mut overwritten_index) = (None, None);
        for (index, &value) in operands.iter().enumerate().rev() {
            if self.registers[value].is_some() {
                continue;
            }
            let is_kept = entry.load_mask >> index & 1 == 1;
            let allows_memory = match kind {
                Kind::Subtract | Kind::Select => index == 1,
                _ => kind != Kind::Output,
            };
            if !is_kept && allows_memory && memory_index.is_none() {
                memory_index = Some(index);
                continue;
            }
            let register = self.free_register(locked_mask, position);
            self.push_move(Kind::Load, value, register, None);
            self.assign_register(register, value);
            locked_mask |= 1 << register;
            overwritten_index = overwritten_index.or((!is_kept).then_some(index));
        }
        let mut sources = [None; 3];
        for (index, &value) in operands.iter().enumerate() {
            sources[index] = self.registers[value];
        }
        let is_last_use = |index: &usize| usize::from(next_uses[*index]) == NONE;
        let mut indexes = (0..operands.len()).filter(|&index| sources[index].is_some());
        let reused = indexes
            .find(is_last_use)
            .or(overwritten_index)
            .and_then(|index| sources[index]);
        let destination = match reused {
            Some(register) => register,
            None if kind == Kind::Output => 0,
            None if !is_fused => self.free_register(0, position),
            None => {
                let (register, index) = (
                    self.free_register(locked_mask, position),
                    memory_index.unwrap_or(2),
                );
                let kind = sources[index].map_or(Kind::Load, |_| Kind::Copy);
                self.push_move(kind, operands[index], register, sources[index]);
                sources[index] = Some(register);
                register
            }
        };
        for index in (0..operands.len()).filter(is_last_use) {
            if let Some(register) = self.registers[operands[index]] {
                self.release_register(register);
            }
        }
        if kind != Kind::Output {
            self.assign_register(destination, entry.value.into());
        }
        self.instructions.push(Instruction {
            kind,
            value: entry.value,
            destination,
            sources,
        });
    }
}

fn allocate_registers(
    operations: &[Operation],
    order: &[Entry],
    instructions: &mut Vec<Instruction>,
) {
    let mut first_uses = vec![NONE as u16; operations.len()];
    let mut next_uses = vec![[0; 3]; order.len()];
    for (position, entry) in order.iter().enumerate().rev() {
        let Operation { operands, .. } = &operations[usize::from(entry.value)];
        for (index, &value) in operands.iter().enumerate() {
            next_uses[position][index] = first_uses[value];
        }
        operands
            .iter()
            .for_each(|&value| first_uses[value] = position as u16);
    }
    instructions.clear();
    let mut allocator = Allocator {
        instructions,
        values: [NONE; REGISTER_COUNT],
        registers: vec![None; operations.len()],
        is_stored: Vec::from_iter(
            operations
                .iter()
                .map(|operation| operation.kind == Kind::Input),
        ),
        next_uses: first_uses,
    };
    for (position, &entry) in order.iter().enumerate() {
        allocator.push_operation(
            &operations[usize::from(entry.value)],
            entry,
            next_uses[position],
            position,
        );
    }
}

/// Returns the cycles of a step in a model of the pipeline, and the mean time of an instruction in the scheduler.
/// `aliases` maps an output to the input that it overwrites.
fn simulate_step(
    operations: &[Operation],
    aliases: &[usize],
    instructions: &[Instruction],
) -> (f64, f64) {
    const MAX_CYCLE_COUNT: usize = 2048;
    // For each cycle, the instructions that start on the multipliers, the adders, the store and the load ports.
    let mut port_uses = [[0_u8; 4]; MAX_CYCLE_COUNT];
    let (mut register_times, mut memory_times) =
        ([0_u32; REGISTER_COUNT], vec![0_u32; operations.len()]);
    let mut retire_times = [0_u32; 256];
    let (mut cycle, mut slot_count, mut waiting_count, mut retire_time) = (0_u32, 0, 0_u8, 0);
    let (mut start_time, mut total_wait, mut time) = (0.0, 0, 0.0);
    let warmup = &instructions[instructions.len() - WARMUP_COUNT..];
    for (index, instruction) in warmup.iter().chain(instructions).enumerate() {
        let min_cycle = retire_times[(index + 256 - WINDOW_SIZE) % 256];
        while slot_count == DISPATCH_WIDTH || waiting_count == SCHEDULER_SIZE || cycle < min_cycle {
            (cycle, slot_count) = (cycle + 1, 0);
            waiting_count -= port_uses[cycle as usize][..3].iter().sum::<u8>();
        }
        slot_count += 1;
        time = f64::from(cycle) + slot_count as f64 / DISPATCH_WIDTH as f64;
        if index + 1 == WARMUP_COUNT {
            start_time = time;
        }
        let mut reserve_port = |port: usize, mut time: u32| {
            while port_uses[time as usize][port] == [2, 2, 1, 2][port] {
                time += 1;
            }
            port_uses[time as usize][port] += 1;
            time
        };
        let value = usize::from(instruction.value);
        let operands = match instruction.kind {
            Kind::Copy | Kind::Load | Kind::Spill => &[value][..],
            _ => &operations[value].operands,
        };
        let mut ready_time = 0;
        for (&operand, source) in operands.iter().zip(instruction.sources) {
            ready_time = ready_time.max(match source {
                Some(register) => register_times[usize::from(register)],
                None => reserve_port(3, memory_times[operand].max(cycle)) + LOAD_LATENCY,
            });
        }
        let unit = match instruction.kind {
            Kind::Input | Kind::Copy | Kind::Load => None,
            Kind::Add | Kind::Subtract | Kind::Round => Some((1, 3)),
            Kind::Select => Some((0, 2)),
            Kind::Multiply | Kind::MultiplyAdd | Kind::MultiplySubtract => Some((0, 4)),
            Kind::Output | Kind::Spill => Some((2, STORE_LATENCY)),
        };
        if let Some((port, latency)) = unit {
            let issue_time = reserve_port(port, ready_time.max(cycle + 1));
            (waiting_count, total_wait, ready_time) = (
                waiting_count + 1,
                total_wait + issue_time - cycle,
                issue_time + latency,
            );
        }
        match instruction.kind {
            Kind::Output | Kind::Spill => memory_times[aliases[value]] = ready_time,
            _ => register_times[usize::from(instruction.destination)] = ready_time,
        }
        retire_time = retire_time.max(ready_time);
        retire_times[index % 256] = retire_time;
    }
    (
        time - start_time,
        f64::from(total_wait) / instructions.len() as f64,
    )
}

/// The formula's order, except that an operation which frees a register comes as early as possible.
fn build_initial_order(operations: &[Operation]) -> Vec<Entry> {
    let mut remaining = Vec::from_iter(
        (0..operations.len()).filter(|&value| operations[value].kind != Kind::Input),
    );
    let mut order = Vec::new();
    while !remaining.is_empty() {
        let frees_register = |&value: &usize| {
            let Operation { kind, operands, .. } = &operations[value];
            let is_last_use = |operand: &&usize| {
                operations[**operand].kind != Kind::Input
                    && remaining.iter().all(|&other| {
                        other == value || !operations[other].operands.contains(operand)
                    })
            };
            operands
                .iter()
                .all(|operand| remaining.binary_search(operand).is_err())
                && (*kind == Kind::Output || operands.iter().filter(is_last_use).count() > 1)
        };
        let value = remaining.remove(remaining.iter().position(frees_register).unwrap_or(0));
        order.push(Entry {
            value: value as u16,
            load_mask: 0,
        });
    }
    order
}

/// SplitMix64.
struct Generator(u64);

impl Generator {
    fn draw_below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((word ^ word >> 31) % bound as u64) as usize
    }
}

/// Changes a `load_mask`, or moves an operation together with those that its dependencies require.
fn mutate_order(operations: &[Operation], order: &mut [Entry], generator: &mut Generator) {
    let position = generator.draw_below(order.len());
    let max_distance = [4, 8, 16, 48][generator.draw_below(4)];
    let distance = 1 + generator.draw_below(max_distance);
    let is_operand = |first: &Entry, second: &Entry| {
        operations[usize::from(second.value)]
            .operands
            .contains(&first.value.into())
    };
    let (mut moved, mut others) = (vec![order[position]], Vec::new());
    match generator.draw_below(7) {
        0 => order[position].load_mask = generator.draw_below(8) as u8,
        1..4 => {
            let end = order.len().min(position + distance + 1);
            for entry in &order[position + 1..end] {
                let is_moved = moved.iter().any(|other| is_operand(other, entry));
                if is_moved { &mut moved } else { &mut others }.push(*entry);
            }
            order[position..end].copy_from_slice(&[others, moved].concat());
        }
        _ => {
            let start = position.saturating_sub(distance);
            for entry in order[start..position].iter().rev() {
                let is_moved = moved.iter().any(|other| is_operand(entry, other));
                if is_moved { &mut moved } else { &mut others }.insert(0, *entry);
            }
            order[start..=position].copy_from_slice(&[moved, others].concat());
        }
    }
}

fn print_assembly(operations: &[Operation], instructions: &[Instruction]) {
    let list_operands = |instruction: &Instruction| match instruction.kind {
        Kind::Copy | Kind::Load | Kind::Spill => vec![usize::from(instruction.value)],
        _ => operations[usize::from(instruction.value)].operands.clone(),
    };
    let mut addresses =
        Vec::from_iter(operations.iter().map(|operation| operation.address.clone()));
    // For each spill slot, the last instruction that uses its value.
    let mut slot_ends: Vec<usize> = Vec::new();
    for (position, instruction) in instructions.iter().enumerate() {
        let (value, destination) = (
            usize::from(instruction.value),
            format!("ymm{}", instruction.destination),
        );
        let format_source = |(operand, source): (usize, Option<u8>)| {
            source.map_or(addresses[operand].clone(), |register| {
                format!("ymm{register}")
            })
        };
        let mut sources = Vec::from_iter(
            list_operands(instruction)
                .into_iter()
                .zip(instruction.sources)
                .map(format_source),
        );
        if matches!(instruction.kind, Kind::Add | Kind::Multiply) {
            sources.sort_by_key(|source| source.starts_with('['));
        }
        let mnemonic = match instruction.kind {
            Kind::Spill | Kind::Output => {
                if instruction.kind == Kind::Spill {
                    let slot = slot_ends
                        .iter()
                        .position(|&end| end < position)
                        .unwrap_or(slot_ends.len());
                    slot_ends.resize(slot_ends.len().max(slot + 1), 0);
                    slot_ends[slot] = instructions
                        .iter()
                        .rposition(|other| list_operands(other).contains(&value))
                        .unwrap_or(position);
                    addresses[value] = format!("[rax+{}]", 32 * slot);
                }
                println!("vmovapd {}, {}", addresses[value], sources[0]);
                continue;
            }
            Kind::MultiplyAdd | Kind::MultiplySubtract => {
                // The first operand is the destination, and only the last may be in memory.
                let mut indexes = [0, 1, 2];
                indexes.sort_by_key(|&index| {
                    (
                        sources[index] != destination,
                        sources[index].starts_with('['),
                    )
                });
                let form = if indexes[0] == 2 {
                    231
                } else if indexes[1] == 2 {
                    132
                } else {
                    213
                };
                sources = vec![sources[indexes[1]].clone(), sources[indexes[2]].clone()];
                format!(
                    "vfm{}{form}pd",
                    if instruction.kind == Kind::MultiplyAdd {
                        "add"
                    } else {
                        "sub"
                    }
                )
            }
            Kind::Round => {
                sources.push("8".into());
                "vroundpd".into()
            }
            Kind::Add => "vaddpd".into(),
            Kind::Subtract => "vsubpd".into(),
            Kind::Multiply => "vmulpd".into(),
            Kind::Select => "vpblendvb".into(),
            Kind::Input | Kind::Copy | Kind::Load => "vmovapd".into(),
        };
        println!("{mnemonic} {destination}, {}", sources.join(", "));
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).map(|text| text.parse::<u64>()));
    let [Ok(seed), Ok(move_count)] = arguments[..] else {
        panic!("expected the arguments SEED and MOVE_COUNT");
    };
    let operations =
        parse_operations(&std::io::read_to_string(std::io::stdin()).expect("the input is text"));
    let find_alias = |(value, operation): (usize, &Operation)| match operation.kind {
        Kind::Output => operations
            .iter()
            .position(|input| input.address == operation.address)
            .unwrap_or(value),
        _ => value,
    };
    let aliases = Vec::from_iter(operations.iter().enumerate().map(find_alias));
    let mut order = build_initial_order(&operations);

    let (mut generator, mut instructions, mut cost) = (Generator(seed), Vec::new(), f64::MAX);
    for move_index in 0..move_count {
        let mut candidate = order.clone();
        mutate_order(&operations, &mut candidate, &mut generator);
        allocate_registers(&operations, &candidate, &mut instructions);
        let (cycle_count, mean_wait) = simulate_step(&operations, &aliases, &instructions);
        let candidate_cost =
            cycle_count + WAIT_COST * mean_wait + INSTRUCTION_COST * instructions.len() as f64;
        let temperature = START_TEMPERATURE * (1.0 - move_index as f64 / move_count as f64);
        let fraction = (1 + generator.draw_below(1 << 30)) as f64 / f64::from(1 << 30);
        if candidate_cost <= cost - temperature * fraction.ln() {
            (order, cost) = (candidate, candidate_cost);
        }
    }
    allocate_registers(&operations, &order, &mut instructions);
    let (cycle_count, _) = simulate_step(&operations, &aliases, &instructions);
    println!("// Generated by `schedule_ladder {seed} {move_count}` of experiments/. Do not edit.");
    println!(
        "// {} instructions, which take {cycle_count:.0} cycles in its model.",
        instructions.len()
    );
    print_assembly(&operations, &instructions);
}
