package signaling

import "slices"

// StudentColumns lists students whose entries have only an ID, an index and a name, in under half of the bytes.
// The columns have equal lengths.
type StudentColumns struct {
	IDs     []string `json:"ids"`
	Indexes []uint32 `json:"indexes"`
	Names   []string `json:"names"`
}

// minStudentColumnLength is the number of students from which the columns are shorter than their entries.
const minStudentColumnLength = 2

func isPlainStudent(member *Member) bool {
	return *member == Member{ID: member.ID, Index: member.Index, Name: member.Name, Role: RoleStudent}
}

// ExtractStudents divides members into those that fit StudentColumns, which may be nil, and the others. It reuses the array of members.
func ExtractStudents(members []Member) (students *StudentColumns, others []Member) {
	studentCount := 0
	for index := range members {
		if isPlainStudent(&members[index]) {
			studentCount++
		}
	}
	if studentCount < minStudentColumnLength {
		return nil, members
	}
	students, others = &StudentColumns{make([]string, 0, studentCount), make([]uint32, 0, studentCount), make([]string, 0, studentCount)}, members[:0]
	for _, member := range members {
		if isPlainStudent(&member) {
			students.IDs, students.Indexes, students.Names = append(students.IDs, member.ID), append(students.Indexes, member.Index), append(students.Names, member.Name)
		} else {
			others = append(others, member)
		}
	}
	return students, others
}

// GetCount returns the number of students that all columns have. c may be nil.
func (c *StudentColumns) GetCount() int {
	if c == nil {
		return 0
	}
	return min(len(c.IDs), len(c.Indexes), len(c.Names))
}

// AppendMembers appends the entry of each student to members. c may be nil.
func (c *StudentColumns) AppendMembers(members []Member) []Member {
	members = slices.Grow(members, c.GetCount())
	for row := range c.GetCount() {
		members = append(members, Member{ID: c.IDs[row], Index: c.Indexes[row], Name: c.Names[row], Role: RoleStudent})
	}
	return members
}
