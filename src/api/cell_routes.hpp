// What the routes add in a cluster of several cells.
#pragma once

#include "api/routes.hpp"

namespace holdup::api {

// The other cell that is to answer for the job, or 0.
cluster::CellNumber cell_of_job(const Call& call, const std::string& job);
// The answer to a request about one job from that cell. Throws its Refusal, or one if it does not answer.
Response relay_to_cell(const Call& call, cluster::CellNumber cell);
// The answer of the other cell that an order is for; nothing if it is for this one.
std::optional<Response> pass_order_on(const Call& call, const Json& order);

// These take the body of the answer for this cell, and make it that for the cluster.
void add_cells_to_jobs(const Call& call, Json& body);
void add_cells_to_status(const Call& call, Json& body);

}  // namespace holdup::api
