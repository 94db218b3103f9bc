// What to do with a metric that has no report in the open epoch.

import { createElement, getElement, updateContent } from "./dom.js";

/** @import { View } from "./route.js" */

/** @param {View | undefined} view `undefined` hides the card. */
export function updateNextSteps(view) {
  getElement("next-steps").hidden = !view;
  if (!view) return;
  const { name, attributes, threshold, aggregate } = view.metric;
  const columns = ["client_id", ...attributes.map(({ name }) => name)].join(", ");
  const totalsNote = aggregate ? " Clients report a total only after its period has ended." : "";
  const steps = [
    ["Register your own metrics.", "asterism metrics apply --directory DIRECTORY metrics.toml"],
    [
      `Send reports from a client library, or from a CSV file with the columns ${columns}.`,
      `asterism submit --directory DIRECTORY --metric ${name} reports.csv`,
    ],
    [
      `Watch this page. A value appears once ${threshold} clients have reported it, through relays within 10 minutes.${totalsNote}`,
    ],
  ];
  const items = steps.map(([text, command]) =>
    createElement("li", {}, text, command && createElement("code", {}, command)),
  );
  updateContent("next-step-list", ...items);
}
